//! The text of `coverage.era`: what an answer's counts are known to mean.
//!
//! A count means nothing without its era. A lab that is covered on its own word may have the numbers
//! of another era than the gateway's, so the name then says which labs are *in doubt*.

use std::fmt;

use directory::Era;
use search::{EraId, Member};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct EraName {
    pub era: Era,
    pub in_doubt: Labs,
    /// A hash of those labs' histories. Clients trust equal names without asking.
    files: u64,
}

/// A set that has the same size among thousands of labs, and so may hold some that were not added.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Labs(u64);

impl Labs {
    fn of(lab: &str) -> Labs {
        Labs(1 << (blake3::hash(lab.as_bytes()).as_bytes()[0] % 64))
    }

    pub fn add(&mut self, others: Labs) {
        self.0 |= others.0;
    }

    pub fn may_have(self, lab: &str) -> bool {
        self.0 != 0 && self.0 & Labs::of(lab).0 != 0
    }
}

impl EraName {
    pub fn of<'a>(era: EraId, covered: impl Iterator<Item = &'a Member>) -> EraName {
        let mut name = EraName { era: Era::numbered(era.0), in_doubt: Labs::default(), files: 0 };
        for lab in covered.filter(|lab| !lab.is_confirmed && lab.deposits > 0) {
            name.in_doubt.add(Labs::of(&lab.name));
            name.files =
                name.files.rotate_left(1).wrapping_add(u64::from_le_bytes(lab.history.hash));
        }
        name
    }

    pub fn parse(text: &str) -> Option<EraName> {
        let numbers = text.splitn(3, '-').map(|part| u64::from_str_radix(part, 16).ok());
        let (era, labs, files) = match numbers.collect::<Option<Vec<_>>>()?[..] {
            [era] => (era, 0, 0),
            [era, labs, files] => (era, labs, files),
            _ => return None,
        };
        Some(EraName { era: Era::numbered(era), in_doubt: Labs(labs), files })
    }
}

impl fmt::Display for EraName {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:016x}", self.era.number())?;
        match self.in_doubt {
            Labs(0) => Ok(()),
            Labs(labs) => write!(out, "-{labs:x}-{:x}", self.files),
        }
    }
}
