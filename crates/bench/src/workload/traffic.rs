//! Generated traffic with the shape of a wallet operator's. `docs/bench.md` lists its properties.

use std::ops::Range;
use std::sync::Arc;

use attestlog_types::Operation;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::population::{Population, RankDistribution};
use super::{Batch, Due, IdSource, Workload};

/// Rank 0 is the fee account and the following ranks are merchants. Together they are the collectors.
const FEE_RANK: u64 = 0;
const MAX_COLLECTOR_COUNT: u64 = 9;
/// Busier accounts would run dry within a run, so their net flow is tracked and settled.
const TRACKED_RANK_COUNT: u64 = 65_536;

const MERCHANT_SHARE: f64 = 0.6;
/// With this share of payments carrying a fee, a third of all transfers credit the fee account.
const FEE_SHARE: f64 = 0.52;
/// What follows the first transfer in a payment of up to five. With equally many payments of each length, the
/// fees are again a third of all transfers.
const SURCHARGES: [TypeCode; 4] = [TypeCode::Fee, TypeCode::Tax, TypeCode::Commission, TypeCode::Fee];
const OVERDRAFT_SHARE: f64 = 0.085;
const UNKNOWN_PAYEE_SHARE: f64 = 0.02;
const REFERENCE_SHARE: f64 = 0.25;
pub(super) const OVERDRAFT_AMOUNT: u64 = 1 << 62;
/// Each payroll period has one burst, which takes this share of its time and of its transfers.
const PAYROLL_SHARE: f64 = 0.02;
const PAYROLL_PERIOD_US: f64 = 5e6;
const RETRY_CANDIDATE_COUNT: usize = 65_536;

#[derive(Clone, Copy)]
enum TypeCode {
    Purchase = 1,
    PersonToPerson = 2,
    Fee = 3,
    Salary = 4,
    Settlement = 5,
    Tax = 6,
    Commission = 7,
}

#[derive(Clone, Copy)]
pub(crate) struct TrafficSettings {
    pub rate: u64,
    pub duration_us: u64,
    pub client_count: usize,
    /// The first clients. It is below `client_count`.
    pub large_client_count: usize,
    /// Their share of the ordinary payments.
    pub large_share: f64,
    pub has_uniform_accounts: bool,
    pub is_linked: bool,
    /// Payments have 1 to 5 transfers instead of 1 or 2.
    pub has_long_payments: bool,
    pub retry_share: f64,
}

impl TrafficSettings {
    pub fn create_distribution(&self, ranks: Range<u64>) -> RankDistribution {
        match self.has_uniform_accounts {
            true => RankDistribution::Uniform(ranks),
            false => RankDistribution::new_zipf(ranks),
        }
    }

    pub fn get_mean_payment_length(&self) -> f64 {
        1.0 + if self.has_long_payments { SURCHARGES.len() as f64 / 2.0 } else { FEE_SHARE }
    }
}

/// One transfer and its surcharges.
type Payment = [Option<Operation>; 1 + SURCHARGES.len()];

fn create_single_payment(transfer: Operation) -> Payment {
    std::array::from_fn(|index| (index == 0).then_some(transfer))
}

/// The send times: ordinary payments at a steady rate with jitter, merged with payroll bursts.
struct Schedule {
    ordinary_count: u64,
    ordinary_total: u64,
    ordinary_interval_us: f64,
    salary_count: u64,
    salary_total: u64,
    burst_size: u64,
    period_us: f64,
    /// Where in its period each burst starts, from 0 to 1.
    burst_phase: f64,
}

impl Schedule {
    fn new(settings: &TrafficSettings, random: &mut SmallRng) -> Self {
        let duration_us = settings.duration_us as f64;
        let total = (settings.rate as f64 * duration_us / 1e6).round();
        let period_count = (duration_us / PAYROLL_PERIOD_US).round().max(1.0);
        let burst_size = (total * PAYROLL_SHARE / period_count) as u64;
        let salary_total = burst_size * period_count as u64;
        let ordinary_total = total as u64 - salary_total;
        Self {
            ordinary_count: 0,
            ordinary_total,
            ordinary_interval_us: duration_us / ordinary_total as f64,
            salary_count: 0,
            salary_total,
            burst_size,
            period_us: duration_us / period_count,
            burst_phase: random.random_range(0.0..1.0 - PAYROLL_SHARE),
        }
    }

    fn draw_ordinary_time_us(&self, random: &mut SmallRng) -> Option<u64> {
        let position = self.ordinary_count as f64 + random.random::<f64>();
        (self.ordinary_count < self.ordinary_total).then_some((position * self.ordinary_interval_us) as u64)
    }

    /// Returns the time of the next salary and the index of its burst.
    fn get_next_salary(&self) -> Option<(u64, u64)> {
        let burst = (self.salary_count < self.salary_total).then(|| self.salary_count / self.burst_size)?;
        let progress = (self.salary_count % self.burst_size) as f64 / self.burst_size as f64;
        Some((((burst as f64 + self.burst_phase + progress * PAYROLL_SHARE) * self.period_us) as u64, burst))
    }
}

pub(crate) struct Traffic {
    settings: TrafficSettings,
    population: Arc<Population>,
    random: SmallRng,
    schedule: Schedule,
    next_ordinary: Option<Due>,
    next_salary: Option<Due>,
    next_row: u64,
    collector_count: u64,
    wallets: RankDistribution,
    merchants: RankDistribution,
    max_amount: u64,
    /// By rank: credits minus debits in this run, assuming that all valid transfers commit.
    net_flows: Vec<i128>,
    /// A tracked wallet settles with a collector when its net flow reaches this, either way.
    settlement_threshold: i128,
    unsettled_ranks: Vec<u64>,
    retry_candidates: Vec<Payment>,
}

impl Traffic {
    pub fn new(settings: TrafficSettings, population: Arc<Population>, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let account_count = population.get_count();
        let collector_count = MAX_COLLECTOR_COUNT.min(account_count / 2);
        let mut traffic = Self {
            settings,
            schedule: Schedule::new(&settings, &mut random),
            random,
            next_ordinary: None,
            next_salary: None,
            next_row: 0,
            collector_count,
            wallets: settings.create_distribution(collector_count..account_count),
            merchants: RankDistribution::new_zipf(FEE_RANK + 1..collector_count),
            max_amount: (population.low_balance / 5000).max(1),
            net_flows: vec![0; TRACKED_RANK_COUNT.min(account_count) as usize],
            settlement_threshold: (population.low_balance / 50).max(10).into(),
            unsettled_ranks: Vec::new(),
            retry_candidates: Vec::new(),
            population,
        };
        traffic.schedule_ordinary();
        traffic.schedule_salary();
        traffic
    }

    fn schedule_ordinary(&mut self) {
        let TrafficSettings { client_count, large_client_count, large_share, .. } = self.settings;
        let is_large = large_client_count > 0 && self.random.random_bool(large_share);
        let clients = if is_large { 0..large_client_count } else { large_client_count..client_count };
        let client = self.random.random_range(clients);
        self.next_ordinary =
            self.schedule.draw_ordinary_time_us(&mut self.random).map(|at_us| Due { at_us, client });
    }

    /// One client sends a whole burst.
    fn schedule_salary(&mut self) {
        let to_due = |(at_us, burst)| Due { at_us, client: burst as usize % self.settings.client_count };
        self.next_salary = self.schedule.get_next_salary().map(to_due);
    }

    fn create_salary(&mut self, ids: &mut IdSource) -> Payment {
        let employee = self.random.random_range(self.collector_count..self.population.get_count());
        let amount = self.random.random_range(1..=self.max_amount);
        let employer = self.draw_counterparty(employee, |it| it.find_richest_collector());
        create_single_payment(self.create_transfer(ids, employer, employee, amount, TypeCode::Salary))
    }

    fn create_ordinary(&mut self, ids: &mut IdSource) -> Payment {
        if let Some(settlement) = self.create_settlement(ids) {
            return create_single_payment(settlement);
        }
        if self.settings.retry_share == 0.0 {
            return self.create_new_payment(ids);
        }
        let candidate_count = self.retry_candidates.len();
        let index = self.random.random_range(0..candidate_count.max(1));
        if candidate_count > 0 && self.random.random_bool(self.settings.retry_share) {
            return self.retry_candidates[index];
        }
        let payment = self.create_new_payment(ids);
        if candidate_count < RETRY_CANDIDATE_COUNT {
            self.retry_candidates.push(payment);
        } else {
            self.retry_candidates[index] = payment;
        }
        payment
    }

    fn create_new_payment(&mut self, ids: &mut IdSource) -> Payment {
        let payer = self.wallets.draw_rank(&mut self.random);
        let (payee, code) = self.draw_payee(payer);
        let surcharge_count = match self.settings.has_long_payments {
            true => self.random.random_range(0..=SURCHARGES.len()),
            false => self.random.random_bool(FEE_SHARE).into(),
        };
        let fault: f64 = self.random.random();
        let amount = if fault < OVERDRAFT_SHARE {
            OVERDRAFT_AMOUNT
        } else {
            self.random.random_range(1..=self.max_amount)
        };
        let has_unknown_payee = (OVERDRAFT_SHARE..OVERDRAFT_SHARE + UNKNOWN_PAYEE_SHARE).contains(&fault);

        let mut transfer = self.create_transfer(ids, payer, payee, amount, code);
        transfer.linked = surcharge_count > 0 && self.settings.is_linked;
        if self.random.random_bool(REFERENCE_SHARE) {
            transfer.reference = self.random.random();
        }
        if has_unknown_payee {
            transfer.credit = u64::MAX - u64::from(self.random.random::<u32>());
        }
        if amount == OVERDRAFT_AMOUNT || has_unknown_payee {
            self.track_flow(payee, payer, amount);
        }
        let are_surcharges_rejected = amount == OVERDRAFT_AMOUNT || (has_unknown_payee && transfer.linked);
        let mut payment = create_single_payment(transfer);
        for (index, &code) in SURCHARGES[..surcharge_count].iter().enumerate() {
            let collector = self.draw_counterparty(payer, |it| match code {
                TypeCode::Fee => FEE_RANK,
                _ => it.merchants.draw_rank(&mut it.random),
            });
            let surcharge = self.create_transfer(ids, payer, collector, amount.div_ceil(100), code);
            if are_surcharges_rejected {
                self.track_flow(collector, payer, surcharge.amount);
            }
            payment[index + 1] =
                Some(Operation { linked: transfer.linked && index + 1 < surcharge_count, ..surcharge });
        }
        payment
    }

    fn draw_payee(&mut self, payer: u64) -> (u64, TypeCode) {
        if !self.random.random_bool(MERCHANT_SHARE) {
            let payee = self.wallets.draw_rank(&mut self.random);
            if payee != payer {
                return (payee, TypeCode::PersonToPerson);
            }
        }
        (self.draw_counterparty(payer, |it| it.merchants.draw_rank(&mut it.random)), TypeCode::Purchase)
    }

    /// Returns a collector, or with uniform accounts any wallet other than `wallet`.
    fn draw_counterparty(&mut self, wallet: u64, draw_collector: impl FnOnce(&mut Self) -> u64) -> u64 {
        if !self.settings.has_uniform_accounts {
            return draw_collector(self);
        }
        let rank = self.random.random_range(self.collector_count..self.population.get_count() - 1);
        rank + u64::from(rank >= wallet)
    }

    /// Returns a busy wallet to its opening balance, so that the share of rejections does not drift.
    fn create_settlement(&mut self, ids: &mut IdSource) -> Option<Operation> {
        while let Some(rank) = self.unsettled_ranks.pop() {
            let net_flow = self.net_flows[rank as usize];
            if net_flow.abs() >= self.settlement_threshold {
                let collector = self.find_richest_collector();
                let (debit, credit) = if net_flow < 0 { (collector, rank) } else { (rank, collector) };
                return Some(self.create_transfer(
                    ids,
                    debit,
                    credit,
                    net_flow.unsigned_abs() as u64,
                    TypeCode::Settlement,
                ));
            }
        }
        None
    }

    fn find_richest_collector(&self) -> u64 {
        (0..self.collector_count).max_by_key(|rank| self.net_flows[*rank as usize]).unwrap_or(FEE_RANK)
    }

    /// Takes ranks, and tracks the transfer as if it commits.
    fn create_transfer(
        &mut self,
        ids: &mut IdSource,
        debit: u64,
        credit: u64,
        amount: u64,
        code: TypeCode,
    ) -> Operation {
        self.track_flow(debit, credit, amount);
        let [debit, credit] = [debit, credit].map(|rank| self.population.get_account_id(rank));
        Operation { code: code as u16, ..Operation::new_transfer(ids.generate_id(), debit, credit, amount) }
    }

    fn track_flow(&mut self, debit: u64, credit: u64, amount: u64) {
        for (rank, change) in [(debit, -i128::from(amount)), (credit, amount.into())] {
            let Some(net_flow) = self.net_flows.get_mut(rank as usize) else { continue };
            *net_flow += change;
            if rank >= self.collector_count && net_flow.abs() >= self.settlement_threshold {
                self.unsettled_ranks.push(rank);
            }
        }
    }
}

impl Workload for Traffic {
    fn get_client_count(&self) -> usize {
        self.settings.client_count
    }

    fn get_duration_us(&self) -> u64 {
        self.settings.duration_us
    }

    fn peek_payment(&self) -> Option<Due> {
        self.next_salary.into_iter().chain(self.next_ordinary).min_by_key(|due| due.at_us)
    }

    fn take_payment(&mut self, ids: &mut IdSource, batch: &mut Batch) {
        let Some(due) = self.peek_payment() else { return };
        let is_salary = Some(due) == self.next_salary;
        let payment = if is_salary { self.create_salary(ids) } else { self.create_ordinary(ids) };
        for operation in payment.into_iter().flatten() {
            batch.push(self.next_row, due.at_us, operation);
            self.next_row += 1;
        }
        if is_salary {
            self.schedule.salary_count += 1;
            self.schedule_salary();
        } else {
            self.schedule.ordinary_count += payment.iter().flatten().count() as u64;
            self.schedule_ordinary();
        }
    }
}

#[cfg(test)]
mod tests;
