//! Votes, and how to prove one to anybody.

use std::time::{Duration, SystemTime};

use bytes::{Buf, Bytes};
use ed25519_zebra::{Signature, VerificationKey};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{Hash, Key, encoding::Base64};

/// A voter's signature, as a certificate carries it. It says nothing until it is [verified](Self::verify).
///
/// Its fields are the arguments of Go's `VerifyVote`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    voter: Key,
    signed: Base64,
    signature: Base64,
}

/// Why a [`Proof`] proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidProof {
    /// What is signed is something else, or a vote on another network.
    #[error("the signed bytes are not those of a vote on this network")]
    NotAVote,
    /// The signature is false.
    #[error("the vote is not signed by its voter")]
    Forged,
}

/// A vote whose signature holds. Only the node's stream and [`Proof::verify`] make one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vote {
    pub(crate) proof: Proof,
    pub(crate) id: Hash,
    pub(crate) time: SystemTime,
    pub(crate) data: Bytes,
}

impl Vote {
    /// Who signed it.
    pub fn voter(&self) -> Key {
        self.proof.voter
    }

    /// What was cast.
    pub fn data(&self) -> &Bytes {
        &self.data
    }

    /// The same on every node, and different for the same data cast twice.
    pub fn id(&self) -> Hash {
        self.id
    }

    /// The voter's clock when it signed.
    pub fn time(&self) -> SystemTime {
        self.time
    }

    /// What proves it to anybody.
    pub fn proof(&self) -> &Proof {
        &self.proof
    }
}

impl Proof {
    /// A proof from its parts, for a certificate with an encoding of its own.
    pub fn new(voter: Key, signed: impl Into<Bytes>, signature: impl Into<Bytes>) -> Self {
        Self { voter, signed: Base64(signed.into()), signature: Base64(signature.into()) }
    }

    /// The arguments of [`new`](Self::new).
    pub fn parts(&self) -> (Key, &[u8], &[u8]) {
        (self.voter, &self.signed.0, &self.signature.0)
    }

    /// Returns the vote that was signed on the network of that name. It needs no node.
    ///
    /// It goes by ZIP 215, as nodes do, so it accepts every vote that they deliver. Whether the voter counts is up to you.
    pub fn verify(&self, network: &str) -> Result<Vote, InvalidProof> {
        let (voter, signed, signature) = self.parts();
        let (time, data) = parse(signed, network).ok_or(InvalidProof::NotAVote)?;
        let key = VerificationKey::try_from(voter.0).map_err(|_| InvalidProof::Forged)?;
        let signature = Signature::from_slice(signature).map_err(|_| InvalidProof::Forged)?;
        key.verify(&signature, signed).map_err(|_| InvalidProof::Forged)?;
        let id = Hash(Sha256::new().chain_update(voter.0).chain_update(signed).finalize().into());
        Ok(Vote { proof: self.clone(), id, time, data: self.signed.0.slice_ref(data) })
    }
}

/// Reads the fields of `docs/protocol/votes.md`. The data is all that follows them: if the proof could say where
/// it begins, anybody could pass off the end of a vote as the whole.
fn parse<'a>(signed: &'a [u8], network: &str) -> Option<(SystemTime, &'a [u8])> {
    let mut rest = signed.strip_prefix(b"larkcast vote 1")?.strip_prefix(&Hash::of(network).0)?;
    let time = SystemTime::UNIX_EPOCH.checked_add(Duration::from_micros(rest.try_get_u64().ok()?))?;
    let _rank = rest.try_get_u16().ok()?;
    (!rest.is_empty()).then_some((time, rest))
}
