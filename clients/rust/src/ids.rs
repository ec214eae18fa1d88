//! The names of keys and blocks.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest, Sha256};

use crate::encoding;

/// Text that is not a [`Key`] or a [`Hash`](struct@Hash).
#[derive(Debug, thiserror::Error)]
#[error("a key or hash is 64 hex digits: {0}")]
pub struct ParseError(hex::FromHexError);

macro_rules! hex_id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; 32]);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }

        impl FromStr for $name {
            type Err = ParseError;

            fn from_str(text: &str) -> Result<Self, ParseError> {
                let mut bytes = [0; 32];
                hex::decode_to_slice(text.strip_prefix("0x").unwrap_or(text), &mut bytes).map_err(ParseError)?;
                Ok(Self(bytes))
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                to.collect_str(self)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                encoding::parsed(from, str::parse)
            }
        }
    };
}

hex_id! {
    /// The Ed25519 public key of a node, a producer or a voter. As text it is hex.
    Key
}

hex_id! {
    /// A SHA-256. As text it is hex.
    Hash
}

impl Hash {
    /// The hash that a block with this body has.
    pub fn of(body: impl AsRef<[u8]>) -> Self {
        Self(Sha256::digest(body).into())
    }
}

/// Names one block. The producer and the number alone do not, since a key can fork.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId {
    /// The key that signed it.
    pub producer: Key,
    /// Its number among that key's blocks, from 1.
    pub seq: u64,
    /// The hash of its body.
    pub hash: Hash,
}
