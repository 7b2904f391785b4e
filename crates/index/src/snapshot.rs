//! An index at one moment. It keeps its segments readable even after a merge has removed them.

use std::cmp::Reverse;
use std::fmt;
use std::sync::Arc;

use spectra::{Outline, Peaks, SearchOptions};

use crate::segment::Segment;
use crate::window::Windows;

#[derive(Default)]
pub struct Snapshot {
    /// Largest first.
    segments: Vec<Arc<Segment>>,
}

impl Snapshot {
    pub(crate) fn new(mut segments: Vec<Arc<Segment>>) -> Snapshot {
        segments.sort_by_key(|segment| Reverse(segment.rows()));
        Snapshot { segments }
    }

    pub(crate) fn segments(&self) -> &[Arc<Segment>] {
        &self.segments
    }

    pub(crate) fn has_fragment_index(&self) -> bool {
        self.segments.iter().any(|segment| segment.has_fragment_index())
    }

    pub fn spectra(&self) -> u64 {
        self.segments.iter().map(|segment| segment.rows()).sum()
    }

    /// The spectra in each segment, largest first.
    pub fn segment_rows(&self) -> Vec<u64> {
        self.segments.iter().map(|segment| segment.rows()).collect()
    }

    /// The size of the segment files, all of which is mapped.
    pub fn bytes(&self) -> u64 {
        self.segments.iter().map(|segment| segment.file_bytes()).sum()
    }

    /// The (number, digest) of each deposit held, in order of number.
    pub fn deposits(&self) -> Vec<(u32, [u8; 32])> {
        let held = self.segments.iter().flat_map(|segment| segment.deposits());
        let mut deposits: Vec<_> = held.map(|deposit| (deposit.number, deposit.digest)).collect();
        deposits.sort_unstable();
        deposits
    }

    /// The outline of the deposits numbered above `after_deposit`.
    pub fn outline(&self, after_deposit: u32, with_summary: bool) -> Outline {
        let mut outline = Outline::new(with_summary);
        for segment in &self.segments {
            let deposits = segment.deposits();
            let older = deposits.partition_point(|deposit| deposit.number <= after_deposit);
            if older == 0 && !with_summary {
                segment.note_bins(&mut outline.bins);
            } else if older < deposits.len() {
                let records = segment.records();
                for record in records.filter(|&record| segment.deposit_of(record) > after_deposit) {
                    outline.add(*record.key, record.charge, || record.row.peaks());
                }
            }
        }
        outline
    }

    /// A library spectrum's prepared peaks. Slow: it reads through the deposit's whole segment.
    pub fn peaks_of(&self, deposit: u32, index: u32) -> Option<Peaks> {
        let segment = self.segments.iter().find(|segment| segment.deposit(deposit).is_some())?;
        let mut records = segment.records();
        records
            .find(|&record| (segment.deposit_of(record), record.label.index) == (deposit, index))
            .map(|record| record.row.peaks())
    }

    /// How many spectra lie in a query's windows. `charge` is 0 when unknown.
    pub fn candidates(&self, options: &SearchOptions, key: u32, charge: u8) -> u64 {
        let (mut windows, mut candidates) = (Windows::default(), 0);
        for segment in &self.segments {
            for (charge, keys) in windows.of(options, key, charge, segment.charges()) {
                let blocks = segment.window(charge, keys);
                candidates += blocks.map(|(_, rows)| rows.len() as u64).sum::<u64>();
            }
        }
        candidates
    }
}

impl fmt::Debug for Snapshot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Snapshot").field("segment_rows", &self.segment_rows()).finish()
    }
}
