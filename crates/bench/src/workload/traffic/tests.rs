use std::collections::{HashMap, HashSet};

use attestlog_types::{Account, AccountKind, Currency};

use super::*;

const OPENING_BALANCE: u64 = 5000;
const SETTINGS: TrafficSettings = TrafficSettings {
    rate: 50_000,
    duration_us: 10_000_000,
    client_count: 8,
    large_client_count: 0,
    large_share: 0.8,
    has_uniform_accounts: false,
    is_linked: true,
    has_long_payments: false,
    retry_share: 0.0,
};

fn iter_account_ids(count: u64) -> impl Iterator<Item = u64> {
    (0..count).map(|index| 1000 + 7 * index)
}

fn create_traffic(settings: TrafficSettings, account_count: u64, seed: u64) -> Traffic {
    let accounts = iter_account_ids(account_count)
        .map(|id| Ok(Account::new(id, Currency::TEST, AccountKind::Wallet, OPENING_BALANCE.into())));
    let population = Population::from_accounts(accounts, &mut SmallRng::seed_from_u64(seed)).unwrap();
    Traffic::new(settings, Arc::new(population), seed)
}

fn generate_batch(settings: TrafficSettings, account_count: u64, seed: u64) -> Batch {
    let mut traffic = create_traffic(settings, account_count, seed);
    let (mut ids, mut batch) = (IdSource::new(0), Batch::default());
    while traffic.peek_payment().is_some() {
        traffic.take_payment(&mut ids, &mut batch);
    }
    batch
}

/// Applies the ledger's rules and returns, for each transfer, whether it is rejected.
fn simulate_ledger(operations: &[Operation], account_count: u64) -> Vec<bool> {
    let mut balances: HashMap<_, _> =
        iter_account_ids(account_count).map(|id| (id, OPENING_BALANCE)).collect();
    let mut rejections = Vec::new();
    for group in operations.split_inclusive(|operation| !operation.linked) {
        let total: u64 = group.iter().map(|transfer| transfer.amount).sum();
        let is_valid = |transfer: &Operation| {
            transfer.debit != transfer.credit && balances.contains_key(&transfer.credit)
        };
        let is_rejected = !group.iter().all(is_valid) || balances[&group[0].debit] < total;
        for transfer in group.iter().filter(|_| !is_rejected) {
            *balances.get_mut(&transfer.debit).unwrap() -= transfer.amount;
            *balances.get_mut(&transfer.credit).unwrap() += transfer.amount;
        }
        rejections.extend(group.iter().map(|_| is_rejected));
    }
    rejections
}

fn compute_share<T>(items: &[T], predicate: impl Fn(&T) -> bool) -> f64 {
    items.iter().filter(|item| predicate(item)).count() as f64 / items.len() as f64
}

#[test]
fn rejections_stay_near_a_tenth_although_busy_wallets_spend_their_balance_many_times() {
    for (account_count, is_linked) in [(4, true), (100, false), (100_000, true)] {
        let batch = generate_batch(TrafficSettings { is_linked, ..SETTINGS }, account_count, 1);
        for rejections in simulate_ledger(&batch.operations, account_count).chunks_exact(100_000) {
            let share = compute_share(rejections, |is_rejected| *is_rejected);
            assert!((0.09..0.11).contains(&share), "share {share} with {account_count} accounts");
        }
    }
}

#[test]
fn schedule_has_the_requested_rate_with_fees_and_bursts() {
    let Batch { operations, tickets } = generate_batch(SETTINGS, 100_000, 2);
    assert!((500_000..=500_001).contains(&operations.len()));
    assert!(tickets.is_sorted_by_key(|ticket| ticket.scheduled_us));
    assert!(tickets.last().unwrap().scheduled_us < SETTINGS.duration_us);
    let fee_share = compute_share(&operations, |transfer| transfer.code == TypeCode::Fee as u16);
    assert!((0.32..0.35).contains(&fee_share), "fee share {fee_share}");
    let windows =
        tickets.chunk_by(|first, second| first.scheduled_us / 50_000 == second.scheduled_us / 50_000);
    assert!(windows.map(<[_]>::len).max().unwrap() > 4500, "a burst nearly doubles the 2,500 of 50 ms");
}

#[test]
fn long_payments_have_up_to_five_transfers_and_the_same_shares_of_fees_and_rejections() {
    let settings = TrafficSettings { has_long_payments: true, ..SETTINGS };
    let operations = generate_batch(settings, 100_000, 2).operations;
    let lengths: Vec<_> = operations.split_inclusive(|transfer| !transfer.linked).map(<[_]>::len).collect();
    assert_eq!(lengths.iter().copied().collect::<HashSet<_>>(), HashSet::from([1, 2, 3, 4, 5]));
    let fee_share = compute_share(&operations, |transfer| transfer.code == TypeCode::Fee as u16);
    assert!((0.32..0.35).contains(&fee_share), "fee share {fee_share}");
    let rejected_share = compute_share(&simulate_ledger(&operations, 100_000), |is_rejected| *is_rejected);
    assert!((0.09..0.11).contains(&rejected_share), "rejected share {rejected_share}");
}

#[test]
fn seed_fixes_the_transfers_but_not_their_ids() {
    let settings = TrafficSettings { rate: 100, ..SETTINGS };
    let [first, second] = [3, 3].map(|seed| generate_batch(settings, 1000, seed).operations);
    assert_eq!(first.len(), second.len());
    for (first, second) in first.into_iter().zip(second) {
        assert_ne!(first.id, second.id);
        assert_eq!(first, Operation { id: first.id, ..second });
    }
}

#[test]
fn retries_repeat_earlier_transfers_exactly() {
    let operations =
        generate_batch(TrafficSettings { rate: 2000, retry_share: 0.3, ..SETTINGS }, 1000, 4).operations;
    let distinct_ids: HashSet<_> = operations.iter().map(|transfer| transfer.id).collect();
    assert_eq!(operations.iter().collect::<HashSet<_>>().len(), distinct_ids.len());
    let retry_share = 1.0 - distinct_ids.len() as f64 / operations.len() as f64;
    assert!((0.26..0.32).contains(&retry_share), "retry share {retry_share}");
}

#[test]
fn large_clients_send_their_share_and_the_others_the_rest() {
    let settings = TrafficSettings { rate: 5000, large_client_count: 2, ..SETTINGS };
    let (mut traffic, mut ids, mut clients) =
        (create_traffic(settings, 1000, 5), IdSource::new(0), Vec::new());
    while let Some(due) = traffic.peek_payment() {
        clients.push(due.client);
        traffic.take_payment(&mut ids, &mut Batch::default());
    }
    for client in 0..settings.client_count {
        let share = compute_share(&clients, |it| *it == client);
        let expected_shares = if client < 2 { 0.38..0.42 } else { 0.025..0.04 };
        assert!(expected_shares.contains(&share), "client {client} has the share {share}");
    }
}

#[test]
fn uniform_accounts_have_no_busy_account_and_the_same_share_of_rejections() {
    let settings = TrafficSettings { has_uniform_accounts: true, has_long_payments: true, ..SETTINGS };
    let operations = generate_batch(settings, 100_000, 6).operations;
    let mut use_counts = HashMap::<u64, u32>::new();
    for account in operations.iter().flat_map(|transfer| [transfer.debit, transfer.credit]) {
        *use_counts.entry(account).or_default() += 1;
    }
    let max_use_count = use_counts.into_values().max().unwrap();
    assert!(max_use_count < 60, "an account is used {max_use_count} times, and the mean is 10");
    let rejected_share = compute_share(&simulate_ledger(&operations, 100_000), |is_rejected| *is_rejected);
    assert!((0.09..0.11).contains(&rejected_share), "rejected share {rejected_share}");
}
