//! How a tip stores its withdrawals: each one's link and tag, all in one string of hexadecimal digits. It
//! is written at each change, and lists of numbers would take far longer.

use data_encoding::HEXLOWER;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serializer};

use super::RunWithdrawal;

pub fn serialize<S: Serializer>(all: &[RunWithdrawal], to: S) -> Result<S::Ok, S::Error> {
    let mut bytes = Vec::with_capacity(size_of_val(all));
    for RunWithdrawal { link, tag } in all {
        bytes.extend_from_slice(link);
        bytes.extend_from_slice(tag);
    }
    to.serialize_str(&HEXLOWER.encode(&bytes))
}

pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<RunWithdrawal>, D::Error> {
    let bytes = HEXLOWER.decode(String::deserialize(from)?.as_bytes()).map_err(Error::custom)?;
    let read = |bytes: &[u8]| {
        let (&link, tag) = bytes.split_first_chunk()?;
        Some(RunWithdrawal { link, tag: tag.try_into().ok()? })
    };
    let all = bytes.chunks(size_of::<RunWithdrawal>()).map(read).collect::<Option<_>>();
    all.ok_or_else(|| Error::custom("the last withdrawal is cut short"))
}
