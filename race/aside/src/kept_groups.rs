//! Which groups of a snapshot's sheets have a spectrum that a filter keeps.
//!
//! Under a narrow filter a query finds few hits, so its threshold stays low and it would look into
//! every group. What one query learns here spares the next ones that. `journal/contexts.md` has the figures.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock};

use crate::Scope;
use crate::prefetch;
use crate::segment::Segment;
use crate::sheet::{Damaged, Sheet, TILE};

/// Each takes under 1 MB for 20 million spectra.
const REMEMBERED_FILTERS: usize = 16;

/// For the latest filters, the newest first. It must not outlive its snapshot.
#[derive(Default)]
pub(crate) struct RecentFilters(Mutex<VecDeque<Arc<KeptGroups>>>);

pub(crate) struct KeptGroups {
    only: Box<[u64]>,
    /// By a sheet's address: a bit for each group of each tile.
    sheets: Mutex<HashMap<usize, Arc<[OnceLock<u64>]>>>,
}

impl RecentFilters {
    /// For a scope's [bitmap](Scope::only).
    pub fn get(&self, only: &[u64]) -> Arc<KeptGroups> {
        let mut all = self.0.lock().unwrap();
        let known = all.iter().position(|kept| *kept.only == *only).and_then(|it| all.remove(it));
        let new = || Arc::new(KeptGroups { only: only.into(), sheets: Mutex::default() });
        all.truncate(REMEMBERED_FILTERS - 1);
        all.push_front(known.unwrap_or_else(new));
        all[0].clone()
    }
}

impl KeptGroups {
    /// Tells `found` of each of these tiles that is known, and if it `may_read` their labels, of all.
    #[cold]
    pub fn visit(
        &self,
        (segment, sheet): (&Segment, Sheet<'_>),
        tiles: Range<usize>,
        may_read: bool,
        mut found: impl FnMut(usize, u64),
    ) -> Result<(), Damaged> {
        let groups = usize::from(sheet.entry().groups);
        let unknown = || (0..groups.div_ceil(TILE)).map(|_| OnceLock::new()).collect();
        let address = prefetch::address_of(sheet.bytes());
        let known = self.sheets.lock().unwrap().entry(address).or_insert_with(unknown).clone();
        for tile in tiles {
            let word = known.get(tile).ok_or(Damaged)?;
            if may_read && word.get().is_none() {
                let _ = word.set(self.read(
                    segment,
                    sheet,
                    tile * TILE..groups.min((tile + 1) * TILE),
                )?);
            }
            word.get().into_iter().for_each(|&bits| found(tile, bits));
        }
        Ok(())
    }

    fn read(
        &self,
        segment: &Segment,
        sheet: Sheet<'_>,
        groups: Range<usize>,
    ) -> Result<u64, Damaged> {
        let (scope, mut bits) = (Scope { only: Some(&self.only), ..Scope::EVERYTHING }, 0);
        groups.clone().for_each(|group| sheet.prefetch_label(group));
        for group in groups {
            let label = sheet.label(group)?;
            for lane in 0..label.lanes() {
                if scope.holds(segment.deposit_of(label.deposit(lane)?)) {
                    bits |= 1 << (group % TILE);
                    break;
                }
            }
        }
        Ok(bits)
    }
}
