//! The checker catches five classic bugs. Each is planted in a toy mesh, which then lives through
//! the same faults as an honest one, so that no switch for them exists in the real nodes.

use std::time::Duration;

use api::{Coverage, Hit, QuerySpectrum, SearchAnswer, SearchRequest, SpectrumResult, Status};
use spectra::{Entry, Spectrum};
use spectramesh_testbed::checker::{Outcome, Promise, Record, SentDeposit, SentSearch, check};
use spectramesh_testbed::oracle::{Deposit, Oracle};

const LABS: [&str; 2] = ["near", "far"];
const K: usize = 3;

#[derive(Clone, Copy, PartialEq)]
enum Bug {
    AcknowledgesBeforeFsync,
    VotesFromOldDisk,
    ServesStaleView,
    KeepsThresholdOfDroppedLab,
    MergesHedgeTwice,
}

/// A file is known by its place in the record.
type File = usize;

#[derive(Default)]
struct ToyMesh {
    bug: Option<Bug>,
    now: Duration,
    record: Record,
    /// The directory's log: whose each recorded file is. A lab's nth line is its deposit n.
    log: Vec<(&'static str, File)>,
    /// Files that a power cut would take, and those that one has taken.
    unsynced: Vec<File>,
    lost: Vec<File>,
    /// How much of the log the gateway has read, and when.
    view: (usize, Duration),
    gateway_is_cut_off: bool,
}

fn spectrum(last_peak: f64) -> Spectrum {
    let (mz, intensity) = (vec![200.0, 300.0, 400.0], vec![100.0, 100.0, last_peak]);
    Spectrum { precursor_mz: 500.0, charge: Some(2), mz, intensity }
}

impl ToyMesh {
    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    fn wait(&mut self, seconds: u64) {
        self.now += Duration::from_secs(seconds);
    }

    /// A higher `likeness`, up to 100, scores higher against the query.
    fn deposit(&mut self, lab: &'static str, likeness: u32) {
        let (file, peptide) =
            (self.record.deposits.len(), format!("{}K", "A".repeat(likeness as usize)));
        let entry = Entry { index: 0, peptide, usi: None, spectrum: spectrum(likeness.into()) };
        if self.has(Bug::AcknowledgesBeforeFsync) {
            self.unsynced.push(file);
        }
        self.log.push((lab, file));
        let number = self.log.iter().filter(|line| line.0 == lab).count() as u32;
        let (content, receipts) = (Deposit::Explicit([entry].into()), vec![(self.now, number)]);
        self.record.deposits.push(SentDeposit {
            lab: lab.into(),
            content,
            first_sent: self.now,
            receipts,
        });
    }

    fn cut_power_to_labs(&mut self) {
        self.lost.append(&mut self.unsynced);
    }

    /// The leader is cut off, one follower never got the last line, and the other has forgotten it.
    /// If that one waits to catch up, nobody is elected and the line stays.
    fn restore_a_replica_from_backup(&mut self) {
        if self.has(Bug::VotesFromOldDisk) {
            self.log.pop();
        }
    }

    fn files_of(&self, lab: &str, lines: usize) -> Vec<File> {
        self.log[..lines].iter().filter(|line| line.0 == lab).map(|line| line.1).collect()
    }

    fn ask(&self, lab: &str, files: &[File], request: &SearchRequest, threshold: f64) -> Vec<Hit> {
        let mut library = Oracle::default();
        for (number, file) in (1..).zip(files).filter(|(_, file)| !self.lost.contains(file)) {
            library.insert(lab, number, self.record.deposits[*file].content.clone());
        }
        let coverage =
            Coverage { covered: [(lab.into(), files.len() as u32)].into(), ..Coverage::default() };
        let hits = library.answer(request, &coverage).remove(0);
        hits.into_iter().filter(|hit| hit.score >= threshold).collect()
    }

    /// One wave for each lab, and each lab answers over two paths. The `dropped` lab dies after
    /// giving its threshold and before finishing its batch.
    fn search(&mut self, dropped: Option<&str>) {
        if !self.gateway_is_cut_off {
            self.view = (self.log.len(), self.now);
        }
        let trusts_view =
            self.now - self.view.1 < Duration::from_secs(10) || self.has(Bug::ServesStaleView);
        let lines = if trusts_view { self.view.0 } else { self.log.len() };
        let request = SearchRequest {
            spectra: vec![QuerySpectrum::new("q", spectrum(100.0))],
            k: Some(K as i64),
            ..SearchRequest::default()
        };
        let (mut coverage, mut hits, mut threshold) = (Coverage::default(), Vec::new(), 0.0);
        for lab in LABS {
            let files = self.files_of(lab, lines);
            let reply = self.ask(lab, &files, &request, threshold);
            if dropped != Some(lab) || self.has(Bug::KeepsThresholdOfDroppedLab) {
                threshold = reply.get(K - 1).map_or(threshold, |hit| hit.score);
            }
            if dropped == Some(lab) {
                coverage.missing.insert(lab.into(), "stalled".into());
                continue;
            }
            coverage.covered.insert(lab.into(), files.len() as u32);
            for hit in reply.iter().chain(&reply) {
                if !hits.contains(hit) || self.has(Bug::MergesHedgeTwice) {
                    hits.push(hit.clone());
                }
            }
        }
        hits.sort_by(|one, other| other.score.total_cmp(&one.score));
        hits.truncate(K);
        let results = vec![SpectrumResult { id: "q".into(), hits }];
        let answer = SearchAnswer {
            status: Status::Partial,
            coverage,
            results,
            contacts: Default::default(),
        };
        let (now, outcome) = (self.now, Outcome::Answer(answer));
        let search = SentSearch {
            request,
            scheduled: now,
            sent: now,
            finished: now,
            took: Duration::ZERO,
            gateway_working: true,
            outcome,
        };
        self.record.searches.push(search);
    }
}

fn promises_broken_by(bug: Option<Bug>) -> Vec<Promise> {
    let mut mesh = ToyMesh { bug, ..ToyMesh::default() };
    mesh.record.labs = LABS.map(String::from).to_vec();
    for (lab, likeness) in [("near", 50), ("near", 60), ("near", 70), ("far", 10), ("far", 80)] {
        mesh.deposit(lab, likeness);
    }
    mesh.search(None);
    mesh.search(Some("near"));

    mesh.gateway_is_cut_off = true;
    mesh.deposit("far", 85);
    mesh.wait(11);
    mesh.search(None);
    mesh.gateway_is_cut_off = false;

    mesh.deposit("far", 90);
    mesh.restore_a_replica_from_backup();
    mesh.deposit("far", 95);
    mesh.cut_power_to_labs();
    mesh.wait(11);
    mesh.search(None);
    check(&mesh.record).violations.iter().map(|violation| violation.promise).collect()
}

#[test]
fn the_honest_mesh_passes() {
    assert_eq!(promises_broken_by(None), []);
}

#[test]
fn an_acknowledgement_before_fsync_is_caught() {
    assert_eq!(promises_broken_by(Some(Bug::AcknowledgesBeforeFsync)), [Promise::Exact]);
}

#[test]
fn a_replica_that_votes_from_an_old_disk_is_caught() {
    assert_eq!(promises_broken_by(Some(Bug::VotesFromOldDisk))[0], Promise::Saved);
}

#[test]
fn a_stale_view_is_caught() {
    assert_eq!(promises_broken_by(Some(Bug::ServesStaleView)), [Promise::Fresh]);
}

#[test]
fn an_unsound_threshold_is_caught() {
    assert_eq!(promises_broken_by(Some(Bug::KeepsThresholdOfDroppedLab)), [Promise::Exact]);
}

#[test]
fn a_duplicated_hedge_is_caught() {
    assert_eq!(promises_broken_by(Some(Bug::MergesHedgeTwice)), [Promise::Exact; 4]);
}
