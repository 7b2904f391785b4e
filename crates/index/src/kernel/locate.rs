//! Which blocks each probe must search.
//!
//! For one probe that is a chain of trips to memory. So it is done for many at once, in short loops
//! whose trips overlap.

use std::ops::{Range, RangeInclusive};

use spectra::SearchOptions;

use crate::segment::Segment;
use crate::window::Windows;
use crate::{Probe, Snapshot, prefetch};

pub(super) const PROBES_AT_ONCE: usize = 32;

/// The blocks of one segment that one window of a probe covers.
#[derive(Clone)]
pub(super) struct Cover<'a> {
    /// Counted from the first of those that were located together.
    pub probe: usize,
    pub segment: &'a Segment,
    charge: u8,
    pub keys: RangeInclusive<u32>,
    pub blocks: Range<usize>,
}

/// Replaces `covers` with those of `probes`, in order. Within a window the largest layer is first.
pub(super) fn locate<'a>(
    snapshot: &'a Snapshot,
    options: &SearchOptions,
    probes: &[Probe<'_>],
    windows: &mut Windows,
    covers: &mut Vec<Cover<'a>>,
) {
    covers.clear();
    for (probe, Probe { query, .. }) in probes.iter().enumerate() {
        prefetch::whole(query.bytes());
        for (charge, keys) in windows.of(options, query.key(), query.charge(), snapshot.charges()) {
            for (segment, keys) in snapshot.compact_segments(charge, &keys) {
                prefetch::whole(segment);
                covers.push(Cover { probe, segment, charge, keys, blocks: 0..0 });
            }
        }
    }
    for cover in &mut *covers {
        cover.blocks = 0..cover.segment.compact().map_or(0, |(table, _)| table.entries().len());
    }
    // A binary search for each, all in step.
    let longest = covers.iter().map(|cover| cover.blocks.len()).max().unwrap_or(0);
    for _ in 0..usize::BITS - longest.leading_zeros() {
        for Cover { segment, charge, keys, blocks, .. } in &mut *covers {
            let Some((table, _)) = segment.compact() else { continue };
            *blocks = table.half_with_first(blocks.clone(), *charge, *keys.start());
        }
    }
    for Cover { segment, blocks, .. } in &*covers {
        segment.compact().inspect(|(table, _)| table.ask_for(blocks.start));
    }
    for Cover { segment, charge, keys, blocks, .. } in &mut *covers {
        let Some((table, _)) = segment.compact() else { continue };
        blocks.end = table.end_from(blocks.start, *charge, *keys.end());
    }
}
