//! Dividing one group's peaks into columns and singles.

use super::axis::{ABOVE, BELOW};
use super::dense::{DENSE_IONS, DenseIons};
use super::label::Member;
use super::posting::Length;
use super::{LANES, ones};

/// Weak peaks that at most one lane in so many has are singles. They are then smaller, and bound more
/// tightly, but take more postings.
const SPARSEST: usize = 5;

/// At most one peak of each lane, at nearly one position.
#[derive(Clone, Copy, Default)]
pub(super) struct NewColumn {
    pub position: u32,
    /// The highest among its peaks.
    pub share: u32,
    /// The set of those that have a peak.
    pub lanes: u16,
    /// A lane without a peak has 0.
    pub weights: [u8; LANES],
    /// How far each peak lies above the lowest position that the column can hold.
    pub offsets: [u8; LANES],
}

/// Its lists keep their memory from group to group.
#[derive(Default)]
pub(super) struct GroupPeaks {
    /// Each with its ion, the commonest first.
    pub dense: Vec<(usize, NewColumn)>,
    /// The heaviest first, since a query of the same peptide matches those.
    pub columns: Vec<NewColumn>,
    /// Each is a position, a lane and a value.
    pub singles: Vec<(u32, u8, u8)>,
    /// The peaks outside the dense columns, each as `position << 12 | lane << 8 | weight`.
    others: Vec<u64>,
}

impl NewColumn {
    fn add(&mut self, (position, lane, weight): (u32, usize, u8), length: Length) {
        (self.weights[lane], self.offsets[lane]) =
            (weight, (position + BELOW - self.position) as u8);
        (self.lanes, self.share) = (self.lanes | 1 << lane, self.share.max(length.share(weight)));
    }
}

impl GroupPeaks {
    pub fn divide(&mut self, members: &[Member<'_>], dense_ions: &DenseIons) {
        let mut lengths = [Length::of(0); LANES];
        lengths.iter_mut().zip(members).for_each(|(to, one)| *to = Length::of(one.squared_norm));
        self.find_dense(members, &lengths, dense_ions);
        self.divide_others(&lengths, members.len());
    }

    fn find_dense(&mut self, members: &[Member<'_>], lengths: &[Length; LANES], ions: &DenseIons) {
        let (mut columns, mut found) = ([NewColumn::default(); DENSE_IONS], 0u64);
        self.others.clear();
        for (lane, member) in members.iter().enumerate() {
            let peaks = member.peaks.iter().map(|&peak| (peak >> 8, peak as u8));
            // No prepared peak has the weight 0.
            for (position, weight) in peaks.filter(|&(_, weight)| weight > 0) {
                match ions.ion_at(position) {
                    Some(ion) if columns[ion].weights[lane] == 0 => {
                        (columns[ion].position, found) = (ions.positions[ion], found | 1 << ion);
                        columns[ion].add((position, lane, weight), lengths[lane]);
                    }
                    _ => self.others.push(pack(position, lane, weight)),
                }
            }
        }
        self.dense.clear();
        self.dense.extend(ones(found).map(|ion| (ion, columns[ion])));
    }

    fn divide_others(&mut self, lengths: &[Length; LANES], lane_count: usize) {
        self.others.sort_unstable();
        self.columns.clear();
        self.singles.clear();
        let mut rest = &self.others[..];
        while !rest.is_empty() {
            let near = rest.split_off(..fitting_one_column(rest)).expect("they are among the rest");
            let peaks = near.iter().copied().map(unpack);
            let singles = peaks.clone().map(|(position, lane, weight)| {
                Some((position, lane as u8, lengths[lane].value(weight)?))
            });
            let are_few = near.len() == 1 || near.len() * SPARSEST <= lane_count;
            if are_few && singles.clone().all(|single| single.is_some()) {
                self.singles.extend(singles.flatten());
            } else {
                let position = unpack(near[0]).0.midpoint(unpack(near[near.len() - 1]).0);
                let mut column = NewColumn { position, ..NewColumn::default() };
                peaks.for_each(|peak| column.add(peak, lengths[peak.1]));
                self.columns.push(column);
            }
        }
        let total =
            |column: &NewColumn| column.weights.iter().map(|&it| u16::from(it)).sum::<u16>();
        self.columns.sort_by_cached_key(|column| !total(column));
    }
}

/// How many of the first peaks lie near enough together, and are of different lanes.
fn fitting_one_column(sorted: &[u64]) -> usize {
    let (limit, mut lanes) = (unpack(sorted[0]).0 + BELOW + ABOVE, 0u16);
    let fits = |&(position, lane, _): &(u32, usize, u8)| {
        lanes ^= 1 << lane;
        position <= limit && lanes >> lane & 1 == 1
    };
    sorted.iter().copied().map(unpack).take_while(fits).count()
}

fn pack(position: u32, lane: usize, weight: u8) -> u64 {
    u64::from(position) << 12 | (lane as u64) << 8 | u64::from(weight)
}

fn unpack(peak: u64) -> (u32, usize, u8) {
    ((peak >> 12) as u32, (peak >> 8) as usize % LANES, peak as u8)
}
