//! In which kinds of sample a lab has the spectra that it counts for a look-up.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// [`ContextShare`]s, as bytes that the tiers pass on unread.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ByContext(Vec<u8>);

/// The counted spectra whose deposits have one and the same context.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContextShare<'a> {
    /// The first of those deposits.
    pub deposit: u32,
    /// Encoded, and not checked yet.
    pub context: &'a str,
    /// Places among the count's [`Forms`](crate::Forms), with their spectra. A lone peptide has place 0.
    pub spectra: Vec<(u32, u64)>,
}

impl ByContext {
    /// What one lab may send.
    pub const MAX_BYTES: usize = 1 << 19;
    /// What a gateway keeps of all labs together.
    pub const MAX_BYTES_OF_ANSWER: usize = 16 << 20;

    /// Takes the shares that fit.
    pub fn of<'a>(shares: impl IntoIterator<Item = ContextShare<'a>>) -> ByContext {
        ByContext(shares.into_iter().fold(Vec::new(), |bytes, share| {
            let before = bytes.len();
            let mut bytes = postcard::to_extend(&share, bytes).expect("a share has a known length");
            if bytes.len() > Self::MAX_BYTES {
                bytes.truncate(before);
            }
            bytes
        }))
    }

    pub fn iter(&self) -> impl Iterator<Item = ContextShare<'_>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let share;
            (share, rest) = postcard::take_from_bytes(rest).ok()?;
            Some(share)
        })
    }

    pub fn byte_count(&self) -> usize {
        self.0.len()
    }
}

impl Serialize for ByContext {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for ByContext {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<ByContext, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        if bytes.len() > Self::MAX_BYTES {
            return Err(serde::de::Error::custom("a count has too many contexts"));
        }
        Ok(ByContext(bytes.to_vec()))
    }
}
