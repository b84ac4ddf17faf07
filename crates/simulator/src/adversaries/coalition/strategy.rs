//! The parameter vector of a coalition, which a search changes and a test can spell out.

use std::fmt::{self, Display};
use std::str::FromStr;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use strum::{EnumCount, IntoEnumIterator};

use crate::MILLISECOND;

/// As a delay, it drops the message. As a duration, it does not end.
pub(crate) const NEVER: &str = "never";
/// Each lies just below one of the timeouts of `CoreConfig` or of the submitter.
const DELAYS_MS: &[&str] = &["0", "10", "40", "90", "190", "290", "480", "950", NEVER];
const TARGETS: &[&str] = &["all", "sequencers", "verifiers", "minority", "blocking_set"];
const SWITCH: &[&str] = &["no", "yes"];

/// Durations are in milliseconds.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, strum::EnumCount, strum::EnumIter, strum::EnumString, strum::Display,
)]
#[strum(serialize_all = "snake_case")]
pub enum Parameter {
    /// The coalition lies for `LiePeriod`, is honest for this long, and repeats.
    HonestPeriod,
    LiePeriod,
    /// How many terms a sequencer leads honestly after one of its views was skipped.
    ProbationTerms,
    /// Lies only in the views of the coalition's sequencers, or only in the others.
    Views,

    /// A `Behavior` that each sequencer adds.
    SequencerBehavior,
    Term,
    /// Ends a term early if an envelope is overdue.
    ShortTerm,
    IdleSpacing,
    /// Holds its proposals until the view is this old.
    FirstProposal,
    ProposalDelay,
    ProposalTargets,
    /// Sends proposals without their blocks to `ProposalTargets`.
    OmitsBodies,
    LockDelay,
    FinalityDelay,
    HandoverDelay,
    EndTermDelay,
    CertificateTargets,
    /// Of the answers to requests for blocks and certificates.
    ReplyDelay,
    /// Announces the end of its term on entering it, so that the streams go to its successor.
    FalseTermEnding,
    /// Proposes blocks that do not exist, which count as activity.
    FalseProposals,
    HeartbeatInterval,
    HeartbeatClaim,
    PongDelay,
    /// A client of the coalition fills a block of each of its terms, of each honest term, or all of its blocks.
    Padding,

    /// Holds an envelope until it is this old.
    EnvelopeDelay,
    /// `EnvelopeDelay` and `ReceiptDelay` rise from zero by 100 ms a second, and the clients' retry timers with them.
    RampsDelay,
    /// One in this many envelopes is delayed, and its receipt too.
    VictimRatio,
    /// Replaces the holding of an envelope.
    Refusal,
    /// Of an envelope that the verifiers pass on.
    OverdueDelay,
    ReceiptDelay,
    AcceptingClaim,
    CreditClaim,
    /// What a standby reports as overdue in honest views: a client's latest envelope, one of the coalition's
    /// client, a different one of those for each verifier, or a forgery. With `distinct`, it also claims to be starved.
    FalseReports,

    /// Of the batches of its own stream.
    BatchDelay,
    /// Honest sequencers get other batches under the same numbers.
    EquivocatesBatches,
    /// What honest sequencers get about every 10 ms: a forgery, a forgery that contains a client's latest envelope, a new
    /// session, a batch with the highest number, a client's latest envelope, a request for their whole stream, a block of
    /// expired transfers, or half a block of valid ones.
    StreamFlood,
    /// Which envelopes of its stream it marks as bulk: those of honest clients, so that its flood overtakes them, those of
    /// the flood, or random ones. The flood and the clients' envelopes then share one session.
    BulkClaim,
    /// A client of the coalition, with a token of its own, offers each honest sequencer a tenth of a block about every
    /// 10 ms. It claims an unlimited backlog to get more credit, or none so that its envelopes do not count as bulk.
    ClientFlood,

    /// A `Behavior` that each verifier adds.
    VerifierBehavior,
    /// Of the votes for honest sequencers.
    VoteDelay,
    /// Of the timeouts and complaints that end the coalition's views.
    TimeoutDelay,
    /// Passes envelopes of the coalition's client to an honest leader, as if they were overdue.
    FalseRelays,
}

impl Parameter {
    /// The first value is the honest one.
    fn get_values(self) -> &'static [&'static str] {
        match self {
            Self::HonestPeriod => &["0", "1000", "3000", "8000", "20000"],
            Self::LiePeriod => &[NEVER, "140", "400", "1000", "3000", "8000"],
            Self::ProbationTerms => &["0", "1", "2"],
            Self::Views => &["all", "own", "honest"],
            Self::SequencerBehavior => &[
                "none",
                "Equivocate",
                "Fork",
                "WrongStateRoot",
                "ReplayEnvelopes",
                "WithholdBodies",
                "ShowCertificatesToFew",
                "StarveStandbys",
                "FalseTime",
                "LyingServer",
                "ExtremeValues",
            ],
            Self::Term => &["0", "10", "400", "1100", "2400", NEVER],
            Self::ShortTerm => &["0", "650", NEVER],
            Self::IdleSpacing => &["0", "4", "40", "290", "480"],
            Self::FirstProposal => &["0", "90", "190", "480", "950", "1400"],
            Self::ProposalDelay
            | Self::LockDelay
            | Self::FinalityDelay
            | Self::HandoverDelay
            | Self::EndTermDelay
            | Self::ReplyDelay
            | Self::PongDelay
            | Self::EnvelopeDelay
            | Self::OverdueDelay
            | Self::ReceiptDelay
            | Self::BatchDelay
            | Self::VoteDelay
            | Self::TimeoutDelay => DELAYS_MS,
            Self::ProposalTargets | Self::CertificateTargets => TARGETS,
            Self::OmitsBodies
            | Self::FalseTermEnding
            | Self::FalseProposals
            | Self::RampsDelay
            | Self::EquivocatesBatches
            | Self::FalseRelays => SWITCH,
            Self::HeartbeatInterval => &["0", "90", "140", "420"],
            Self::HeartbeatClaim => &["true", "behind", "ahead"],
            Self::Padding => &["none", "own", "honest", "continuous"],
            Self::VictimRatio => &["1", "2", "16", "256"],
            Self::Refusal => &["none", "not_sequencer", "exceeds_credit", "already_logged", "partly_logged"],
            Self::CreditClaim => &["true", "zero", "alternating", "unlimited"],
            Self::StreamFlood => {
                &["none", "forged", "supersets", "sessions", "gaps", "copies", "requests", "expired", "valid"]
            }
            Self::BulkClaim => &["true", "flood", "random", "clients"],
            Self::ClientFlood => &["none", "unlimited_backlog", "no_backlog"],
            Self::AcceptingClaim => &["true", "always", NEVER, "alternating"],
            Self::FalseReports => &["none", "latest", "own", "distinct", "forged"],
            Self::VerifierBehavior => &[
                "none",
                "Accomplice",
                "FalseTimeouts",
                "FalseDissent",
                "BadSignatures",
                "DoubleVote",
                "LyingServer",
                "StallingServer",
                "ExtremeValues",
            ],
        }
    }
}

/// Written as `name=value` pairs that are separated by spaces. An omitted parameter is honest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Strategy {
    /// By parameter, an index in its values.
    indexes: [u8; Parameter::COUNT],
}

impl Default for Strategy {
    fn default() -> Self {
        Self { indexes: [0; Parameter::COUNT] }
    }
}

impl Strategy {
    /// Returns a strategy with up to `change_count` dishonest parameters.
    pub fn draw(rng: &mut impl Rng, change_count: usize) -> Self {
        (0..change_count).fold(Self::default(), |strategy, _| strategy.mutate(rng))
    }

    pub fn mutate(mut self, rng: &mut impl Rng) -> Self {
        let parameter = Parameter::iter().choose(rng).expect("there are parameters");
        let last_index = parameter.get_values().len() as u8 - 1;
        // Most stalls need several parameters at their extremes.
        let index = rng.random_range(0..=last_index);
        self.indexes[parameter as usize] = *[index, index, last_index].choose(rng).expect("it is not empty");
        self
    }

    /// Takes each parameter from one of the two.
    pub fn cross(mut self, other: Self, rng: &mut impl Rng) -> Self {
        for (index, other_index) in self.indexes.iter_mut().zip(other.indexes) {
            *index = if rng.random() { *index } else { other_index };
        }
        self
    }

    pub fn iter_dishonest_parameters(self) -> impl Iterator<Item = Parameter> {
        Parameter::iter().filter(move |parameter| self.is_set(*parameter))
    }

    pub fn reset_parameter(mut self, parameter: Parameter) -> Self {
        self.indexes[parameter as usize] = 0;
        self
    }

    pub(crate) fn is_set(&self, parameter: Parameter) -> bool {
        self.indexes[parameter as usize] != 0
    }

    pub(crate) fn get_value(&self, parameter: Parameter) -> &'static str {
        parameter.get_values()[usize::from(self.indexes[parameter as usize])]
    }

    /// Returns `None` for `NEVER`.
    pub(crate) fn get_number(&self, parameter: Parameter) -> Option<u64> {
        self.get_value(parameter).parse().ok()
    }

    /// Returns `None` for `NEVER`.
    pub(crate) fn get_duration_us(&self, parameter: Parameter) -> Option<u64> {
        self.get_number(parameter).map(|duration_ms| duration_ms * MILLISECOND)
    }
}

impl Display for Strategy {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let pairs = self.iter_dishonest_parameters().map(|it| format!("{it}={}", self.get_value(it)));
        formatter.write_str(&pairs.collect::<Vec<_>>().join(" "))
    }
}

impl fmt::Debug for Strategy {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "\"{self}\"")
    }
}

impl FromStr for Strategy {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut strategy = Self::default();
        for pair in text.split_whitespace() {
            let (name, value) = pair.split_once('=').ok_or(format!("expected name=value, got {pair:?}"))?;
            let parameter =
                Parameter::from_str(name).map_err(|_| format!("parameter {name:?} is unknown"))?;
            let values = parameter.get_values();
            let index = values.iter().position(|known| *known == value);
            strategy.indexes[parameter as usize] =
                index.ok_or(format!("{name} is {value:?}, and must be one of {values:?}"))? as u8;
        }
        Ok(strategy)
    }
}
