//! The accounts that generated traffic uses, ranked by how busy they are.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use attestlog_config::ClusterDirectory;
use attestlog_types::state::GENERATED_BALANCE;
use attestlog_types::{Account, Currency, Genesis};
use rand::Rng;

const MIN_WALLET_COUNT: u64 = 4;
/// A prime above any account count, so that multiplying by it permutes the indexes.
const RANK_STRIDE: u64 = 4_294_967_291;
const BALANCE_SAMPLE_SIZE: usize = 100_000;

/// The funded wallets of one currency.
pub(crate) struct Population {
    /// `None` if the ids are 1 to `count`.
    ids: Option<Vec<u64>>,
    count: u64,
    /// The index of the busiest account. It differs between runs, so that they drain no account.
    first_index: u64,
    /// Nine wallets in ten started with at least this.
    pub low_balance: u64,
}

#[derive(Default)]
struct Wallets {
    ids: Vec<u64>,
    balance_sample: Vec<u64>,
}

impl Population {
    pub fn load(directory: &ClusterDirectory, genesis: &Genesis, random: &mut impl Rng) -> Result<Self> {
        if genesis.generated_accounts {
            return Self::new(None, genesis.account_count, GENERATED_BALANCE as u64, random);
        }
        Self::from_accounts(directory.read_genesis_accounts(genesis)?.map(|state| Ok(state?.account)), random)
    }

    /// Uses the currency with the most funded wallets.
    pub fn from_accounts(
        accounts: impl Iterator<Item = Result<Account>>,
        random: &mut impl Rng,
    ) -> Result<Self> {
        let mut currencies: BTreeMap<Currency, Wallets> = BTreeMap::new();
        for account in accounts {
            let account = account?;
            if !account.is_issuer() && account.balance > 0 {
                let wallets = currencies.entry(account.currency).or_default();
                wallets.ids.push(account.id);
                if wallets.balance_sample.len() < BALANCE_SAMPLE_SIZE {
                    wallets.balance_sample.push(account.balance as u64);
                }
            }
        }
        let Wallets { ids, mut balance_sample } =
            currencies.into_values().max_by_key(|wallets| wallets.ids.len()).unwrap_or_default();
        balance_sample.sort_unstable();
        let low_balance = balance_sample.get(balance_sample.len() / 10).copied().unwrap_or(0);
        let count = ids.len() as u64;
        Self::new(Some(ids), count, low_balance, random)
    }

    fn new(ids: Option<Vec<u64>>, count: u64, low_balance: u64, random: &mut impl Rng) -> Result<Self> {
        ensure!(
            (MIN_WALLET_COUNT..RANK_STRIDE).contains(&count),
            "--rate needs at least {MIN_WALLET_COUNT} funded wallets of one currency; the genesis has {count}"
        );
        Ok(Self { ids, count, first_index: random.random_range(0..count), low_balance })
    }

    pub fn get_count(&self) -> u64 {
        self.count
    }

    /// Neighboring ranks lie far apart in the ledger's state.
    pub fn get_account_id(&self, rank: u64) -> u64 {
        let index = (self.first_index + rank * RANK_STRIDE) % self.count;
        self.ids.as_ref().map_or(index + 1, |ids| ids[index as usize])
    }
}

#[derive(Clone)]
pub(crate) enum RankDistribution {
    Uniform(Range<u64>),
    /// A rank's probability is close to 1/rank, which is Zipf's law with exponent 1.
    Zipf {
        first_rank: u64,
        count: u64,
        log_limit: f64,
    },
}

impl RankDistribution {
    pub fn new_zipf(ranks: Range<u64>) -> Self {
        let count = ranks.end - ranks.start;
        Self::Zipf { first_rank: ranks.start, count, log_limit: (count as f64 + 1.0).ln() }
    }

    pub fn draw_rank(&self, random: &mut impl Rng) -> u64 {
        match *self {
            Self::Uniform(ref ranks) => random.random_range(ranks.clone()),
            Self::Zipf { first_rank, count, log_limit } => {
                let position = (random.random::<f64>() * log_limit).exp() as u64;
                first_rank + position.min(count) - 1
            }
        }
    }
}
