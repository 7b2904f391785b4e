//! The digests that each lab has withdrawn, whether or not they have a number. Since level 16.
//!
//! A lab also keeps the marks of its lines among them. The directory gives none a meaning. It only
//! gives them back, to a node that may have lost its disk.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use spectra::LabId;

use super::State;
use super::rules::require;
use crate::DirectoryError;

/// With room to spare in a member's largest request.
pub const MAX_BARS_AT_ONCE: usize = 2048;
/// Bounds what one lab can make every replica keep in memory.
const MAX_BARS: usize = 1 << 20;
pub const HIGHEST_BAR: [u8; 32] = [u8::MAX; 32];
/// So many bars in a row have one [sum](sum_of_bars).
pub const BARS_IN_A_STRETCH: usize = 64;
/// Such a request crosses the thinnest line within a second.
pub const MAX_STRETCHES_AT_ONCE: usize = 128;

pub fn sum_of_bars<'a>(rising: impl IntoIterator<Item = &'a [u8; 32]>) -> [u8; 16] {
    let mut hasher = blake3::Hasher::new();
    rising.into_iter().for_each(|bar| _ = hasher.update(bar));
    *hasher.finalize().as_bytes().first_chunk().expect("it is shorter than a hash")
}

/// It ends a snapshot's record, and takes no byte while it is empty. So a snapshot of level 15 is
/// as it always was.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Bars(BTreeMap<LabId, Arc<BTreeSet<[u8; 32]>>>);

impl Serialize for Bars {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if self.0.is_empty() { out.serialize_unit() } else { self.0.serialize(out) }
    }
}

impl<'de> Deserialize<'de> for Bars {
    /// The record's checksum has held, so this fails only where the record has ended.
    fn deserialize<D: Deserializer<'de>>(source: D) -> Result<Bars, D::Error> {
        Ok(Bars(BTreeMap::deserialize(source).unwrap_or_default()))
    }
}

impl State {
    /// In rising order. The last page is not full.
    pub fn bars_after(
        &self,
        id: LabId,
        after: Option<[u8; 32]>,
    ) -> Result<Vec<[u8; 32]>, DirectoryError> {
        self.member(id)?;
        let later = (after.map_or(Unbounded, Excluded), Unbounded);
        let all = self.bars.0.get(&id).into_iter().flat_map(|all| all.range(later));
        Ok(all.take(MAX_BARS_AT_ONCE).copied().collect())
    }

    /// Those of the stretches that begin at the `firsts`, or at the next bar.
    pub fn bar_sums(
        &self,
        id: LabId,
        firsts: &[[u8; 32]],
    ) -> Result<Vec<[u8; 16]>, DirectoryError> {
        self.member(id)?;
        require(
            firsts.len() <= MAX_STRETCHES_AT_ONCE,
            format_args!("a call may compare at most {MAX_STRETCHES_AT_ONCE} stretches"),
        )?;
        let from = |first| self.bars.0.get(&id).into_iter().flat_map(move |all| all.range(first..));
        Ok(firsts.iter().map(|&first| sum_of_bars(from(first).take(BARS_IN_A_STRETCH))).collect())
    }

    /// It only grows within an era.
    pub fn bar_count(&self, id: LabId) -> u32 {
        self.bars.0.get(&id).map_or(0, |all| all.len() as u32)
    }

    pub(super) fn bars(&self, id: LabId, digest: &[u8; 32]) -> bool {
        self.bars.0.get(&id).is_some_and(|all| all.contains(digest))
    }

    /// Each of a lab's nodes gives the same.
    pub(super) fn drop_known_bars(&self, id: LabId, digests: &mut Vec<[u8; 32]>) {
        digests.retain(|digest| !self.bars(id, digest));
    }

    pub(super) fn bar(&mut self, id: LabId, digests: Vec<[u8; 32]>) -> Result<(), DirectoryError> {
        let all = self.bars.0.entry(id).or_default();
        require(all.len() < MAX_BARS, format_args!("a lab may bar at most {MAX_BARS} digests"))?;
        Arc::make_mut(all).extend(digests);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Command, LabChange, NewLab};

    #[test]
    fn bars_need_their_level_and_take_no_byte_before() {
        let (mut state, lab) = (State::default(), LabId(1));
        let member = NewLab { id: lab, name: "hill".into(), contact: String::new() };
        state.apply(Command::AddNewLab(member)).unwrap();
        let stored = |bars: &Bars| postcard::to_stdvec(&(7u8, bars)).unwrap();
        assert_eq!(stored(&state.bars), [7]);
        assert_eq!(postcard::from_bytes(&[7]), Ok((7u8, Bars::default())));

        let command =
            Command::ForLab { lab, era: None, change: LabChange::Bar(vec![[2; 32], [1; 32]]) };
        assert!(state.check_level_of(&command).is_err());
        state.apply(Command::SetSealKey(postcard::from_bytes(&[0; 32]).unwrap())).unwrap();
        state.apply(Command::RaiseLevel(net::Level::SECOND)).unwrap();
        state.check_level_of(&command).and_then(|()| state.apply(command)).unwrap();
        assert_eq!(state.bars_after(lab, Some([1; 32])), Ok(vec![[2; 32]]));
        assert_eq!(postcard::from_bytes(&stored(&state.bars)), Ok((7u8, state.bars)));
    }
}
