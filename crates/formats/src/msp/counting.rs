//! Whether a file's `Mods=` count from 0, as NIST's and SpectraST's do, or from 1, as MS2PIP 4's do.
//!
//! The residues' letters tell for most entries, but `4,S,Phospho` fits `VDGSSPEK` either way. Such
//! an entry is held back until a later one tells, so that it is judged by those on both its sides.

use std::collections::VecDeque;

use super::Entries;
use crate::peptide::{Origin, Peptide};
use crate::problem::{Fault, Finding};
use crate::record::{Parser, Record};
use crate::text::excerpt;

/// How far to read ahead for an entry that tells. This is room for some 10,000.
const MAX_HELD_BYTES: usize = 32 << 20;
/// Allows for an entry's peptide in both readings, and for its other short texts.
const BYTES_PER_ENTRY: usize = 2 << 10;

/// What one entry shows of the way that its file counts.
pub(super) enum Counting {
    Nothing,
    Only(Origin),
    /// The record has the peptide that counting from 0 gives.
    Either(Box<OtherReading>),
}

pub(super) struct OtherReading {
    pub from_one: Peptide,
    pub list: String,
    /// Known where the entry bears the mark of its tool.
    pub writer: Option<Origin>,
}

/// The ways in which entries were seen to count. Files that were joined may have both.
#[derive(Clone, Copy, Default)]
struct Seen {
    zero: bool,
    one: bool,
}

impl Seen {
    fn and(self, origin: Origin) -> Self {
        Self { zero: self.zero || origin == Origin::Zero, one: self.one || origin == Origin::One }
    }

    fn settle(self, record: &mut Record, other: OtherReading) {
        let Self { zero, one } = other.writer.map_or(self, |origin| self.and(origin));
        let list = excerpt(&other.list);
        record.peptide = match (zero, one) {
            (true, false) => return,
            (false, true) => Some(Ok(other.from_one)),
            // Counted from 1, `0,M,Oxidation` would be on the N-terminus, where it cannot be.
            (false, false) if other.from_one.has_implausible_n_terminus() => return,
            (false, false) => Some(Err(Fault::UnknownCounting(list))),
            (true, true) => Some(Err(Fault::MixedCounting(list))),
        };
    }
}

pub(crate) struct Msp<'a> {
    entries: Entries<'a>,
    seen: Seen,
    ready: VecDeque<Result<Record, Finding>>,
    has_ended: bool,
}

impl<'a> Msp<'a> {
    pub(super) fn of(entries: Entries<'a>) -> Self {
        Self { entries, seen: Seen::default(), ready: VecDeque::new(), has_ended: false }
    }

    /// Reads one entry, and if that fits both ways, all up to the next that does not.
    fn read_ahead(&mut self, mut index: u32) {
        let (mut unsettled, mut held_bytes) = (Vec::new(), 0);
        while !self.has_ended && held_bytes < MAX_HELD_BYTES {
            held_bytes += BYTES_PER_ENTRY;
            let mut tells = false;
            match self.entries.next(index) {
                Ok(Some((record, counting))) => {
                    match counting {
                        Counting::Only(origin) => {
                            (self.seen, tells) = (self.seen.and(origin), true)
                        }
                        Counting::Either(other) => {
                            held_bytes += other.list.len();
                            unsettled.push((self.ready.len(), other));
                        }
                        Counting::Nothing => {}
                    }
                    held_bytes += variable_bytes(&record);
                    index = index.saturating_add(1);
                    self.ready.push_back(Ok(record));
                }
                Ok(None) => self.has_ended = true,
                Err(finding) => {
                    self.has_ended = finding.fault.ends_reading();
                    self.ready.push_back(Err(finding));
                }
            }
            if tells || unsettled.is_empty() {
                break;
            }
        }
        for (place, other) in unsettled {
            if let Ok(record) = &mut self.ready[place] {
                self.seen.settle(record, *other);
            }
        }
    }
}

fn variable_bytes(record: &Record) -> usize {
    let texts: usize = record.title.iter().chain(&record.usi).map(String::len).sum();
    texts + 2 * size_of::<f64>() * record.peaks.mz.capacity()
}

impl Parser for Msp<'_> {
    fn count_sites_from_zero(&mut self) {
        self.seen = self.seen.and(Origin::Zero);
    }

    fn next_record(&mut self, index: u32) -> Result<Option<Record>, Finding> {
        if self.ready.is_empty() {
            self.read_ahead(index);
        }
        self.ready.pop_front().transpose()
    }
}
