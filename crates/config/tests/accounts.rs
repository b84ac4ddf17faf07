//! The accounts file and `genesis-accounts.bin`.

use std::fs;

use anyhow::Result;
use attestlog_config::accounts_file::{AccountsFile, CurrencyArguments};
use attestlog_config::csv_input::ColumnArguments;
use attestlog_config::genesis_files::{compute_generated_manifest, write_genesis_accounts};
use attestlog_config::read_genesis_accounts;
use attestlog_types::state::{CHUNK_ACCOUNTS, StateManifest, generate_accounts};
use attestlog_types::{
    Account, AccountKind, AccountState, Currency, FORMAT_1, Genesis, GenesisDocument, GenesisNode, Role,
    SigningKey,
};

fn parse_accounts(rows: &str) -> Result<Vec<Account>> {
    parse_file(&format!("id,currency,balance,kind\n{rows}"))
}

fn parse_file(text: &str) -> Result<Vec<Account>> {
    Ok(parse_states(text)?.into_iter().map(|state| state.account).collect())
}

/// Every third account from the second on has limits.
fn generate_states(count: u64) -> impl Iterator<Item = AccountState> {
    generate_accounts(count).map(AccountState::from).map(|mut state| {
        if state.account.id % 3 == 2 {
            state.terms.set_limits(&state.account, Some(-5), Some(state.account.id));
        }
        state
    })
}

fn parse_states(text: &str) -> Result<Vec<AccountState>> {
    let file = tempfile::NamedTempFile::new()?;
    fs::write(file.path(), text)?;
    let currencies = CurrencyArguments { allowed_currencies: vec![Currency(*b"PTS")] };
    AccountsFile::open(file.path(), &ColumnArguments::default(), &currencies)?.collect()
}

fn create_genesis(manifest: &StateManifest) -> Genesis {
    let nodes = [(Role::Verifier, 1u8), (Role::Sequencer, 0)].map(|(role, stake)| GenesisNode {
        name: format!("node-{stake}"),
        role,
        stake: stake.into(),
        public_key: SigningKey::from_seed([stake; 32]).get_public_key(),
    });
    let document = GenesisDocument {
        version: FORMAT_1,
        timestamp_us: 0,
        id_window_before_ms: GenesisDocument::DEFAULT_ID_WINDOW_BEFORE_MS,
        id_window_after_ms: GenesisDocument::DEFAULT_ID_WINDOW_AFTER_MS,
        max_clock_skew_ms: GenesisDocument::DEFAULT_MAX_CLOCK_SKEW_MS,
        block_interval_ms: None,
        account_count: manifest.account_count,
        generated_accounts: false,
        state_root: manifest.compute_state_root(),
        nodes: nodes.into(),
        signers: Vec::new(),
        protocol_version: None,
    };
    Genesis::new(document).unwrap()
}

#[test]
fn parses_wallets_and_issuers() {
    let expected = [
        Account::new(u64::MAX, Currency(*b"KES"), AccountKind::Wallet, 5),
        Account::new(0, Currency(*b"KES"), AccountKind::Issuer, -5),
    ];
    assert_eq!(parse_accounts("18446744073709551615,kes,5,Wallet\n0,KES,-5,ISSUER\n").unwrap(), expected);
}

#[test]
fn keeps_frozen_flags_and_allowed_currencies() {
    let text = "id,currency,balance,kind,frozen\n1,PTS,0,wallet,false\n2,XTS,0,issuer,true";
    let flags: Vec<_> = parse_file(text).unwrap().iter().map(|account| account.flags).collect();
    assert_eq!(flags, [0, Account::ISSUER | Account::FROZEN]);
    let message = parse_file(text.strip_suffix("true").unwrap()).unwrap_err().to_string();
    assert!(message.contains("line 3, column frozen") && message.contains("truncated"), "{message}");
}

#[test]
fn parses_limits_and_the_direction_of_a_freeze() {
    let parse_rows = |rows: &str| {
        parse_states(&format!("id,currency,balance,kind,frozen,min_balance,max_balance\n{rows}\n"))
    };
    let states =
        parse_rows("1,XTS,-5,wallet,Debit,-5,\n2,XTS,0,issuer,credit,,7\n3,XTS,9,wallet,,0,8").unwrap();
    let fields: Vec<_> = states
        .iter()
        .map(|state| (state.account.flags, state.get_min_balance(), state.get_max_balance()))
        .collect();
    let issuer_flags = Account::ISSUER | Account::FROZEN_FOR_CREDITS;
    assert_eq!(
        fields,
        [(Account::FROZEN_FOR_DEBITS, Some(-5), None), (issuer_flags, None, Some(7)), (0, Some(0), Some(8))]
    );
    for (row, expected) in [
        ("1,XTS,-6,wallet,,,", "column balance"),
        ("1,XTS,0,wallet,,9,8", "is above max_balance 8"),
        ("1,XTS,0,wallet,,-9223372036854775808,", "column min_balance"),
        ("1,XTS,0,wallet,,,-1", "column max_balance"),
        ("1,XTS,0,wallet,inbound,,", "debit, credit or both"),
    ] {
        let message = format!("{:#}", parse_rows(row).unwrap_err());
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn refuses_invalid_accounts() {
    for (rows, expected) in [
        (
            "7,XTS,1,wallet\n8,XTS,1,wallet\n07,XTS,1,wallet",
            "line 4, column id: value 7 repeats the account id on line 2",
        ),
        ("7,XTS,-1,wallet", "line 2, column balance: value \"-1\" is negative"),
        ("7,XTS,-18446744073709551616,issuer", "exceeds the maximum"),
        ("7,$,1,wallet", "line 2, column currency"),
        ("7,KSH,1,wallet", "--allow-currency KSH"),
        ("7,XTS,1,merchant", "line 2, column kind"),
        ("", "no accounts"),
    ] {
        let message = format!("{:#}", parse_accounts(rows).unwrap_err());
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn genesis_accounts_round_trip() {
    let directory = tempfile::tempdir().unwrap();
    let genesis_path = directory.path().join("genesis.json");
    for count in [1, CHUNK_ACCOUNTS as u64, CHUNK_ACCOUNTS as u64 + 1] {
        let manifest =
            write_genesis_accounts(&genesis_path, generate_states(count).map(Ok), Vec::new()).unwrap();
        assert_eq!(manifest.chunk_roots, compute_generated_manifest(count, Vec::new()).chunk_roots);
        let accounts = read_genesis_accounts(&genesis_path, &create_genesis(&manifest)).unwrap();
        assert!(accounts.map(Result::unwrap).eq(generate_states(count)), "{count} accounts");
    }
}

#[test]
fn detects_every_changed_byte_and_truncation_of_genesis_accounts() {
    let directory = tempfile::tempdir().unwrap();
    let (genesis_path, path) =
        (directory.path().join("genesis.json"), directory.path().join("genesis-accounts.bin"));
    let manifest = write_genesis_accounts(&genesis_path, generate_states(3).map(Ok), Vec::new()).unwrap();
    let (genesis, original) = (create_genesis(&manifest), fs::read(&path).unwrap());
    for index in 0..original.len() {
        let mut changed = original.clone();
        changed[index] ^= 1;
        for bytes in [&changed[..], &original[..index]] {
            fs::write(&path, bytes).unwrap();
            let accounts =
                read_genesis_accounts(&genesis_path, &genesis).and_then(Iterator::collect::<Result<Vec<_>>>);
            assert!(accounts.is_err(), "byte {index} of {}", bytes.len());
        }
    }
}
