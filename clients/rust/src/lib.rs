#![doc = include_str!("../README.md")]

mod application;
mod client;
mod encoding;
mod error;
mod events;
mod follow;
mod ids;
mod members;
mod peers;
mod position;
mod proof;
mod publish;
mod topics;
mod votes;

pub use application::{Application, Header, OfferedMessage, OfferedVote, SecretKey, Verdict, WontSign};
pub use bytes::Bytes;
pub use client::{Client, Head, Note, Status};
pub use error::{Code, Error, Refusal, Result};
pub use follow::{Block, Blocks, Conflict, Event, Step};
pub use ids::{BlockId, Hash, Key, ParseError};
pub use members::{Members, Retired};
pub use position::{Gap, Position, Positions};
pub use proof::{InvalidProof, Proof, Vote};
pub use publish::{Confirmed, Draft, Producer};
pub use topics::{Messages, TopicEvent};
pub use votes::{CastOptions, Cause, Count, Missed, VoteEvent, VoteOptions, Votes};
