//! How the API spells bytes, labels and times in JSON.

use std::{fmt, time::SystemTime};

use base64::{Engine, display::Base64Display, engine::general_purpose::STANDARD};
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// Reads a string through a parser, without a copy.
pub(crate) fn parsed<'de, D: Deserializer<'de>, T, E: fmt::Display>(
    from: D,
    parse: fn(&str) -> Result<T, E>,
) -> Result<T, D::Error> {
    struct Visitor<T, E>(fn(&str) -> Result<T, E>);

    impl<T, E: fmt::Display> de::Visitor<'_> for Visitor<T, E> {
        type Value = T;

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            f.write_str("a string")
        }

        fn visit_str<F: de::Error>(self, text: &str) -> Result<T, F> {
            self.0(text).map_err(F::custom)
        }
    }

    from.deserialize_string(Visitor(parse)) // some formats lend only short strings
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Base64(pub Bytes);

impl Serialize for Base64 {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(&Base64Display::new(&self.0, &STANDARD))
    }
}

impl<'de> Deserialize<'de> for Base64 {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        base64(from).map(Self)
    }
}

pub(crate) fn base64<'de, D: Deserializer<'de>>(from: D) -> Result<Bytes, D::Error> {
    parsed(from, |text| STANDARD.decode(text).map(Bytes::from))
}

pub(crate) struct Time(pub SystemTime);

impl<'de> Deserialize<'de> for Time {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        parsed(from, |text| text.parse::<jiff::Timestamp>().and_then(SystemTime::try_from).map(Self))
    }
}

/// Reads a label from whichever field has it. The field must be flattened.
pub(crate) fn label<'de, D: Deserializer<'de>>(from: D) -> Result<Bytes, D::Error> {
    #[derive(Deserialize)]
    struct Fields {
        #[serde(default)]
        label: String,
        label_base64: Option<Base64>,
    }

    let fields = Fields::deserialize(from)?;
    Ok(fields.label_base64.map_or(fields.label.into(), |binary| binary.0))
}
