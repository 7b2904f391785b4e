//! The plain scan: every candidate gets the contract's score, and nothing is skipped.

use spectra::{Hit, SearchOptions, TopK, score};

use crate::pace::Pace;
use crate::window::Windows;
use crate::{Probe, Scope, Snapshot, Stopped};

#[derive(Default)]
pub(crate) struct Scan {
    windows: Windows,
    best: TopK,
}

impl Scan {
    /// One probe's hits, best first.
    pub fn search(
        &mut self,
        snapshot: &Snapshot,
        scope: Scope<'_>,
        options: &SearchOptions,
        probe: &Probe<'_>,
        pace: &mut Pace<'_>,
    ) -> Result<impl Iterator<Item = Hit>, Stopped> {
        // A search that was stopped left its hits behind.
        self.best.drain().for_each(drop);
        pace.spend(1)?;
        let query = probe.query.unpack();
        for segment in snapshot.segments() {
            let windows = self.windows.of(options, query.key, query.charge, segment.charges());
            for (block, rows) in windows.flat_map(|(charge, keys)| segment.window(charge, keys)) {
                for record in rows.map(|row| block.record(row)) {
                    pace.spend(1)?;
                    let deposit = segment.deposit_of(record);
                    if !scope.holds(deposit) {
                        continue;
                    }
                    let peaks = record.row.peaks();
                    let found = score::cosine(&query.peaks, &peaks, options.fragment);
                    if found.millionths >= probe.threshold.max(self.best.threshold(options)) {
                        self.best.offer(record.hit(deposit, found).into(), options);
                    }
                }
            }
        }
        Ok(self.best.drain())
    }
}
