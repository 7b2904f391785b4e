//! The pairs of a round's groups in the runs that dilated rows have covered, and whose lists were not walked.

use super::lists::{room_for, window};
use super::pairs::{Pairs, Tag};
use super::plan::Plan;
use super::prefetch_queue::PrefetchQueue;
use super::query_runs::QueryRuns;
use super::sheet_range::SheetRange;
use super::vectors::{BitSet, VECTOR, Vectors, Words, first};
use crate::prefetch;
use crate::sheet::posting::Posting;
use crate::sheet::UNIT;

#[derive(Default)]
pub(super) struct Strays {
    pub pairs: Pairs,
    pub starts: Vec<Words>,
    /// Where each group's pairs begin, and the end of the last's.
    firsts: Vec<u32>,
}

impl Strays {
    #[inline(always)]
    pub fn find(
        &mut self,
        vectors: impl Vectors,
        (range, groups): (&SheetRange<'_>, &[u32]),
        (query, plan): (&QueryRuns, &Plan),
        prefetch_queue: &mut PrefetchQueue,
    ) {
        let (heads, bytes, mut set) = (range.sheet.heads(), range.sheet.bytes(), BitSet::default());
        set[0] = plan.covering;
        let (mut writer, mut queue) = (self.pairs.writer(256 * groups.len()), prefetch_queue.front::<1>());
        for (end, &group) in room_for(&mut self.firsts, groups.len() + 1)[1..].iter_mut().zip(groups) {
            queue.ask();
            let head = &heads[group as usize];
            let (mut start, mut left) = (head.strays() as usize, usize::from(head.stray_count));
            while let Some(some) = window::<_, 64>(bytes, start) {
                let strays = vectors.load(&bytemuck::cast(*some));
                let kept = (strays & 63).in_set(&set) & first(left);
                writer.extend(#[inline(always)] |room| room.push_tagged(strays, vectors.splat(group), kept));
                if left <= VECTOR {
                    break;
                }
                (start, left) = (start + 64, left - VECTOR);
            }
            *end = writer.len() as u32;
        }
        writer.finish();
        let count = self.pairs.len();
        let starts = room_for(&mut self.starts, count / VECTOR + 1);
        starts[count / VECTOR] = [0; VECTOR];
        for ((word, tag), start) in self.pairs.iter_mut().zip(starts.as_flattened_mut()) {
            let (stray, head, own) = (Posting(*word), &heads[*tag as usize], &plan.dense_tags()[*word as usize % 64]);
            *word = (*word & !Posting::SLOT | *tag & Posting::SLOT).wrapping_add(query.shifts[own.run()]);
            let is_held = (*word as i32) < query.limits[own.run()] as i32;
            *tag = bytemuck::must_cast::<_, u32>(*own) & std::hint::select_unpredictable(is_held, u32::MAX, 0xffff);
            let column = head.columns() + (stray.number() * head.lanes()) as u32;
            *start = std::hint::select_unpredictable(stray.is_column(), column, (UNIT - stray.lane()) as u32);
            prefetch::line(prefetch::address_of(bytes) + *start as usize);
        }
    }

    /// Those of the round's `nth` group.
    #[inline(always)]
    pub fn of(&self, nth: usize) -> impl Iterator<Item = (Posting, &Tag)> {
        let (own, (postings, tags)) = (self.firsts[nth] as usize..self.firsts[nth + 1] as usize, self.pairs.padded());
        postings.as_flattened()[own.clone()].iter().copied().map(Posting).zip(tags.as_flattened()[own].iter().map(Tag::of))
    }
}
