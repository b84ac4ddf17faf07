//! What a new genesis fixes permanently: the money in each currency and the faults tolerated.

use std::collections::BTreeMap;

use anyhow::Result;
use attestlog_config::{ClusterDirectory, read_genesis_accounts};
use attestlog_types::epoch::EpochConfig;
use attestlog_types::{Committee, Currency, Role};
use serde::{Serialize, Serializer};

use crate::output::print_line;

#[derive(Serialize)]
pub struct GenesisSummary {
    totals: BTreeMap<Currency, CurrencyTotals>,
    verifier_count: usize,
    /// How many verifiers may crash or lie, if they are those with the most stake.
    tolerated_verifier_faults: usize,
    sequencer_count: usize,
    tolerated_sequencer_faults: usize,
    warnings: Vec<String>,
}

#[derive(Default, Serialize)]
struct CurrencyTotals {
    account_count: u64,
    frozen_count: u64,
    #[serde(serialize_with = "serialize_amount")]
    wallet_balance: i128,
    #[serde(serialize_with = "serialize_amount")]
    issuer_balance: i128,
    #[serde(serialize_with = "serialize_amount")]
    balance: i128,
}

impl GenesisSummary {
    pub fn load(directory: &ClusterDirectory) -> Result<Self> {
        let genesis = directory.load_genesis()?;
        let mut totals = BTreeMap::<Currency, CurrencyTotals>::new();
        for account in read_genesis_accounts(&directory.get_genesis_path(), &genesis)? {
            let account = account?.account;
            let total = totals.entry(account.currency).or_default();
            total.account_count += 1;
            total.frozen_count += u64::from(account.is_frozen());
            total.balance += account.balance;
            *(if account.is_issuer() { &mut total.issuer_balance } else { &mut total.wallet_balance }) +=
                account.balance;
        }
        let committee = genesis.get_first_committee();
        let mut warnings = list_member_warnings(committee.get_config());
        // Generated wallets have no issuer by design.
        if !genesis.generated_accounts {
            warnings.extend(totals.iter().flat_map(|(currency, total)| total.list_warnings(*currency)));
        }
        let sequencer_count = committee.get_sequencers().len();
        Ok(Self {
            totals,
            verifier_count: committee.get_verifiers().len(),
            tolerated_verifier_faults: count_tolerated_faults(committee),
            sequencer_count,
            tolerated_sequencer_faults: sequencer_count - 1,
            warnings,
        })
    }

    /// With `is_json`, standard output belongs to the JSON object, so the lines go to the log.
    pub fn print_lines(&self, is_json: bool) -> Result<()> {
        let totals = self.totals.iter().map(|(currency, total)| {
            let CurrencyTotals { account_count, frozen_count, wallet_balance, issuer_balance, balance } =
                total;
            format!(
                "{currency}: {account_count} accounts ({frozen_count} frozen), wallets {wallet_balance}, \
                 issuers {issuer_balance}, sum {balance} (minor units)"
            )
        });
        let faults = format!(
            "Faults tolerated: any {} of {} verifiers and any {} of {} sequencers",
            self.tolerated_verifier_faults,
            self.verifier_count,
            self.tolerated_sequencer_faults,
            self.sequencer_count
        );
        let warnings = self.warnings.iter().map(|warning| format!("Warning: {warning}"));
        for line in totals.chain([faults]).chain(warnings) {
            if is_json { tracing::info!("{line}") } else { print_line(line)? }
        }
        Ok(())
    }
}

impl CurrencyTotals {
    fn list_warnings(&self, currency: Currency) -> Vec<String> {
        let mut warnings = Vec::new();
        if self.balance != 0 {
            warnings.push(format!(
                "the opening balances in {currency} sum to {}, not 0, and no transfer can change that sum; \
                 in balanced books the issuers hold minus the wallets' total",
                self.balance
            ));
        }
        if !currency.is_iso_4217() {
            warnings.push(format!("{currency} is not an ISO 4217 code"));
        }
        warnings
    }
}

fn count_tolerated_faults(committee: &Committee) -> usize {
    let mut stakes: Vec<u64> = committee.get_verifiers().map(|node| committee.get_stake(node)).collect();
    stakes.sort_unstable();
    let mut faulty_stake = 0;
    let is_tolerated = |stake: &u64| {
        faulty_stake += stake;
        !committee.is_blocking(faulty_stake)
    };
    stakes.into_iter().rev().take_while(is_tolerated).count()
}

/// Names each verifier, site or sequencer whose failure alone stops the log.
pub fn list_member_warnings(config: &EpochConfig) -> Vec<String> {
    let (total_stake, mut site_stakes) = (config.sum_stake(), BTreeMap::<_, u128>::new());
    for node in config.nodes.iter().filter(|node| !node.site.is_empty()) {
        *site_stakes.entry(format!("site {}", node.site)).or_default() += u128::from(node.stake);
    }
    let holders = config.nodes.iter().map(|node| (node.name.clone(), node.stake.into())).chain(site_stakes);
    let mut warnings =
        Vec::from_iter(holders.filter(|(_, stake)| 3 * stake >= total_stake).map(|(name, stake)| {
            let effect = if 3 * stake > 2 * total_stake {
                "more than two thirds: it certifies blocks alone, and the log stops whenever it fails"
            } else {
                "at least a third: the log stops whenever it fails"
            };
            format!("{name} holds {stake} of the total stake {total_stake}, {effect}")
        }));
    if config.nodes.iter().filter(|node| node.role == Role::Sequencer).count() == 1 {
        warnings.push("there is 1 sequencer, so the log stops whenever it fails".to_owned());
    }
    warnings
}

fn serialize_amount<S: Serializer>(amount: &i128, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(amount)
}
