//! What gateways and aggregators have seen a lab do that an administrator should look into.

use std::collections::{BTreeMap, BTreeSet};

use directory::{LabSummary, LastCheckIn, Offence};
use spectra::LabId;

/// With fewer first hits in all, a share is chance.
const MIN_FIRST_HITS: u64 = 100;
/// A small lab may well win many times its share, so it must also matter to the answers.
const MIN_SUSPECT_SHARE: f64 = 0.2;
/// As odds, so that a lab with a third of the spectra can be implausible too.
const MIN_SUSPECT_ODDS_RATIO: f64 = 10.0;
/// A lab's size is its own word, so it is believed only up to this many times the median. Labs
/// that lie together cannot move that, unless they are most of the mesh.
const MAX_BELIEVED_LEAD: u64 = 3;

#[derive(Default)]
pub(crate) struct Conduct {
    first_hits: BTreeMap<LabId, u64>,
    all_first_hits: u64,
    believed_spectra: u64,
    most_believed_spectra: u64,
    offences: BTreeMap<LabId, BTreeSet<Offence>>,
}

impl Conduct {
    /// `witnesses` are gateways and aggregators: a lab's word about other labs counts for nothing.
    pub fn of<'a>(
        labs: &[LabSummary],
        witnesses: impl Iterator<Item = &'a LastCheckIn>,
    ) -> Conduct {
        let holders = labs.iter().filter(|lab| !lab.revoked && lab.spectra > 0);
        let mut sizes = Vec::from_iter(holders.map(|lab| lab.spectra));
        sizes.sort_unstable();
        let median = sizes.get(sizes.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        let most_believed_spectra = median.saturating_mul(MAX_BELIEVED_LEAD);
        let mut conduct = Conduct {
            believed_spectra: sizes.iter().map(|size| most_believed_spectra.min(*size)).sum(),
            most_believed_spectra,
            ..Conduct::default()
        };
        for LastCheckIn { report, .. } in witnesses {
            for &(lab, count) in &report.first_hits {
                *conduct.first_hits.entry(lab).or_default() += count;
                conduct.all_first_hits += count;
            }
            for &(lab, offence) in &report.offences {
                conduct.offences.entry(lab).or_default().insert(offence);
            }
        }
        conduct
    }

    pub fn first_hit_share(&self, lab: LabId) -> Option<f64> {
        let own = self.first_hits.get(&lab).copied().unwrap_or(0);
        (self.all_first_hits >= MIN_FIRST_HITS).then(|| own as f64 / self.all_first_hits as f64)
    }

    pub fn warnings(&self, lab: &LabSummary) -> Vec<String> {
        let believed = lab.spectra.min(self.most_believed_spectra);
        let doubted = lab.spectra - believed;
        let held = believed as f64 / self.believed_spectra.max(1) as f64;
        let share = self.first_hit_share(lab.id).filter(|&share| is_implausible(share, held));
        let implausible = share.map(|share| {
            let size = match doubted {
                0 => format!("with {} spectra", lab.spectra),
                _ => format!("unless it really holds the {} spectra that it claims", lab.spectra),
            };
            format!("it has an implausible {:.0}% of the first hits, {size}", 100.0 * share)
        });
        let offences =
            self.offences.get(&lab.id).into_iter().flatten().map(|offence| match offence {
                Offence::Invalid => "it sent a reply that no correct search could give",
                Offence::Flooding => "it sent a leaf more data than a lab may",
                Offence::WrongTier => "it dialled an aggregator that is not a leaf",
            });
        implausible.into_iter().chain(offences.map(String::from)).collect()
    }
}

/// Both are shares: of the first hits, and of the spectra.
fn is_implausible(won: f64, held: f64) -> bool {
    won >= MIN_SUSPECT_SHARE && won * (1.0 - held) > MIN_SUSPECT_ODDS_RATIO * held * (1.0 - won)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lab_cannot_excuse_its_first_hits_by_claiming_a_size() {
        let warnings_at = |first_hits, sizes: &[u64]| {
            let summary = |(&spectra, id)| LabSummary {
                id: LabId(id),
                name: String::new(),
                contact: String::new(),
                suspended: false,
                deposits: 1,
                retired: 0,
                spectra,
                is_confirmed: true,
                revoked: false,
                has_left: false,
            };
            let labs = Vec::from_iter(sizes.iter().zip(0..).map(summary));
            let mut conduct = Conduct::of(&labs, [].into_iter());
            (conduct.first_hits, conduct.all_first_hits) = ([(LabId(0), first_hits)].into(), 1000);
            conduct.warnings(&labs[0]).concat()
        };
        let warnings = |sizes| warnings_at(950, sizes);
        const HUGE: u64 = 4_000_000_000;
        for lying in [&[HUGE, 1000, 1000, 1000][..], &[HUGE, HUGE, 1000, 1000, 1000]] {
            assert!(warnings(lying).contains("that it claims"), "{lying:?}");
        }
        for honest in [&[3000, 1000][..], &[1000], &[1000, 0]] {
            assert_eq!(warnings(honest), "");
        }
        assert_eq!(warnings_at(400, &[1000, 1000, HUGE]), "", "a liar must frame no other lab");
    }

    #[test]
    fn a_share_is_implausible_only_if_it_is_large_and_far_beyond_the_labs_size() {
        for (won, held) in [(1.0, 0.5), (0.9, 0.25), (0.2, 0.001)] {
            assert!(is_implausible(won, held), "{won} with {held}");
        }
        for (won, held) in [(1.0, 1.0), (0.95, 0.9), (0.6, 0.25), (0.1, 0.0001)] {
            assert!(!is_implausible(won, held), "{won} with {held}");
        }
    }
}
