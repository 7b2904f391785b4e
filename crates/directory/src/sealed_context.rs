//! A deposit's context, which the directory keeps encrypted, at the end of the deposit's name.
//!
//! So it is stored, paged and erased as names are. The directory can read only its version.
//!
//! ```text
//! encrypted name | encrypted context | counter: 8 | author: 4 | the name's length: 2 | TAG
//! ```
//!
//! Both encrypted parts have an even length, so a name with a context has an odd one.

use serde::{Deserialize, Serialize};

use crate::SealedName;

/// With padding, a nonce and a tag.
pub const MAX_SEALED_CONTEXT: usize = 540;
const TAG: u8 = 0xc7;

/// Of two contexts of one deposit, the one with the higher version counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ContextVersion {
    pub counter: u64,
    /// Stands for one start of one node.
    pub author: u32,
}

impl SealedName {
    /// The encrypted name, and the encrypted context with its version.
    pub fn parts(&self) -> (&[u8], Option<(ContextVersion, &[u8])>) {
        let split = || {
            let rest = self.0.strip_suffix(&[TAG]).filter(|rest| rest.len() % 2 == 0)?;
            let (rest, &name_length) = rest.split_last_chunk()?;
            let (rest, &author) = rest.split_last_chunk()?;
            let (rest, &counter) = rest.split_last_chunk()?;
            let (name, context) = rest.split_at_checked(u16::from_le_bytes(name_length).into())?;
            let (counter, author) = (u64::from_le_bytes(counter), u32::from_le_bytes(author));
            Some((name, Some((ContextVersion { counter, author }, context))))
        };
        split().unwrap_or((&self.0, None))
    }

    /// The reverse of [`parts`](Self::parts).
    pub fn of_parts(name: &[u8], context: Option<(ContextVersion, &[u8])>) -> SealedName {
        let Some((version, context)) = context else { return SealedName(name.to_vec()) };
        let (counter, author) = (version.counter.to_le_bytes(), version.author.to_le_bytes());
        let name_length = (name.len() as u16).to_le_bytes();
        SealedName([name, context, &counter, &author, &name_length, &[TAG]].concat())
    }

    pub fn context_version(&self) -> Option<ContextVersion> {
        self.parts().1.map(|(version, _)| version)
    }

    /// A change that was held up on its way must not undo a later correction.
    pub(crate) fn amended_by(&self, new: SealedName) -> SealedName {
        match self.context_version() > new.context_version() {
            true => SealedName::of_parts(new.parts().0, self.parts().1),
            false => new,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with(name: &[u8], counter: u64) -> SealedName {
        SealedName::of_parts(name, Some((ContextVersion { counter, author: 7 }, &[9; 28])))
    }

    #[test]
    fn a_name_of_an_earlier_release_has_no_context_whatever_it_ends_in() {
        let old = SealedName([&[0; 59][..], &[TAG]].concat());
        assert_eq!(old.parts(), (&old.0[..], None));
    }

    #[test]
    fn a_new_name_keeps_a_context_that_is_later_than_its_own() {
        let held = with(&[1; 60], 4);
        assert_eq!(held.amended_by(SealedName(vec![2; 92])), with(&[2; 92], 4));
        assert_eq!(held.amended_by(with(&[1; 60], 2)), held);
        assert_eq!(held.amended_by(with(&[1; 60], 6)), with(&[1; 60], 6));
    }
}
