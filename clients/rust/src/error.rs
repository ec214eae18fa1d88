//! What can go wrong, and whether it may pass.

use serde::Deserialize;

use crate::{BlockId, Gap};

/// The result of a call to the node.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The node answered with an error.
    #[error(transparent)]
    Refused(Box<Refusal>),
    /// The node could not be reached, or its answer broke off. The request may have taken effect.
    #[error("no answer from the node at {address}: {cause}")]
    NoAnswer {
        /// The node's socket, or its host and port.
        address: String,
        /// What happened instead.
        cause: String,
    },
    /// No peer has supplied some blocks. See [`Blocks::next`](crate::Blocks::next).
    #[error(transparent)]
    Gap(Box<Gap>),
    /// An argument cannot be sent.
    #[error("{0}")]
    Invalid(String),
    /// What answered does not speak the API, or only an earlier release's.
    #[error("this is no Larkcast node, or one that is older than this crate and needs an upgrade: {0}")]
    Malformed(String),
}

impl Error {
    /// The node's code, if it answered with an error.
    pub fn code(&self) -> Option<Code> {
        match self {
            Self::Refused(refusal) => Some(refusal.code),
            _ => None,
        }
    }

    /// Whether the same call may succeed in a moment.
    pub fn is_transient(&self) -> bool {
        use Code::*;
        matches!(self, Self::NoAnswer { .. })
            || matches!(self.code(), Some(Busy | NotReady | Unavailable | SignerFailed | Stopping | PeerBusy))
    }
}

impl From<serde_json::Error> for Error {
    fn from(cause: serde_json::Error) -> Self {
        Self::Malformed(cause.to_string())
    }
}

/// An error that the node answered with. Which fields are set depends on the code.
#[derive(Clone, Debug, Deserialize, thiserror::Error)]
#[error("{message}")]
#[non_exhaustive]
pub struct Refusal {
    /// For programs.
    pub code: Code,
    /// For people.
    #[serde(rename = "error")]
    pub message: String,
    /// The block of a publish that is saved and not confirmed, or whose outcome is unknown.
    #[serde(flatten)]
    pub block: Option<BlockId>,
    /// The number that the key's next block must have.
    pub next: Option<u64>,
    /// The number of a block that no peer has, and that must be replaced.
    pub lost: Option<u64>,
    /// The number that the key's guard will not sign.
    pub refused: Option<u64>,
    /// The highest number that the guard has signed.
    pub highest: Option<u64>,
    /// How many leading votes of a batch were taken.
    pub accepted: Option<usize>,
    /// How many of those a peer is known to hold.
    pub acknowledged: Option<usize>,
    /// The seconds after which to try again.
    pub retry_after_s: Option<f64>,
}

/// The kind of a [`Refusal`]. `docs/api.md` explains each, and `docs/streams.md` those of requests to peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
#[allow(missing_docs)]
pub enum Code {
    Invalid,
    Unauthorized,
    NotListed,
    NotFound,
    WrongSeq,
    Ambiguous,
    LostBlock,
    Signed,
    Conflict,
    Expired,
    TooLarge,
    Busy,
    Internal,
    UnknownOutcome,
    NotReady,
    Unavailable,
    SignerFailed,
    Stopping,
    Pending,
    Unacknowledged,
    DiskFull,
    Unreachable,
    NoService,
    PeerBusy,
    PeerTimeout,
    Aborted,
    NoSubscriber,
    /// A code of a later release.
    #[serde(other)]
    Other,
}
