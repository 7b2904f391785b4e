//! Saying before an identification whether the researcher's budgets will last.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Read};
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use api::{Budgets, MAX_BATCH_SPECTRA, SearchRequest};
use identify::Excerpt;

use crate::failover::exchange;
use crate::identification::{Settings, open_fasta};
use crate::{Error, Gateways, printable};

/// A run does not wait longer for mere advice.
const PATIENCE: Duration = Duration::from_secs(3);
/// A file's size in spectra is estimated from so many. Only one that may not fit is counted.
const SAMPLE: usize = 500;
const MOST_UNDERESTIMATED: u64 = 2;

/// What a run takes of the budget at a guarded lab, at most. The search for variants is not in it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    /// The spectra and their decoys.
    pub searches: u64,
    /// The peptides of the FASTA file.
    pub lookups: u64,
}

impl Cost {
    pub fn total(self) -> u64 {
        self.searches + self.lookups
    }

    /// It reads all the files. One that cannot be read costs nothing, and the search says why.
    pub fn of(settings: &Settings) -> Cost {
        let files = settings.files.iter().map(|it| count_spectra(it, usize::MAX).0);
        Cost { searches: 2 * files.sum::<u64>(), lookups: count_lookups(settings) }
    }
}

impl Gateways {
    /// It costs none of them.
    pub async fn budgets(&self) -> Result<Budgets, Error> {
        let attempt = self.failover.call(|attempt| async move {
            let get = self.http(&attempt)?.get(format!("{}/v1/budget", attempt.url));
            exchange(&attempt.url, get.timeout(PATIENCE)).await
        });
        attempt.await
    }

    /// A warning, if the run needs more than is left at some lab. `done` is how many of its spectra
    /// were searched before. A mesh that does not say what is left gets none.
    pub async fn warn_of_budget(&self, settings: &Settings, done: u64) -> Option<String> {
        let samples = Vec::from_iter(settings.files.iter().map(|it| count_spectra(it, SAMPLE)));
        let most = samples.iter().map(|&(spectra, share)| match share {
            Some(share) => (spectra as f64 / share) as u64 * MOST_UNDERESTIMATED,
            None => spectra,
        });
        let searches = 2 * most.sum::<u64>().saturating_sub(done);
        // One batch that is declined costs nothing, and says so as soon.
        if searches <= MAX_BATCH_SPECTRA as u64 {
            return None;
        }
        let budgets = tokio::time::timeout(PATIENCE, self.budgets()).await.ok()?.ok()?;
        let least = left_for(&budgets, &settings.request).next()?.0;
        if searches + count_lookups(settings) <= least {
            return None;
        }
        let whole = Cost::of(settings);
        let cost = Cost { searches: whole.searches.saturating_sub(2 * done), ..whole };
        shortfall(&budgets, &settings.request, cost)
    }
}

/// What is left at each lab that the `request` wants, the least first.
pub fn left_for<'a>(
    budgets: &'a Budgets,
    request: &SearchRequest,
) -> impl Iterator<Item = (u64, &'a String)> + use<'a> {
    let is_wanted = |lab: &String| {
        request.labs.as_ref().is_none_or(|it| it.contains(lab))
            && request.exclude_labs.as_ref().is_none_or(|it| !it.contains(lab))
            && request.as_of.as_ref().is_none_or(|it| it.contains_key(lab))
    };
    let wanted = budgets.left.iter().filter(|it| is_wanted(it.0));
    BTreeSet::from_iter(wanted.map(|(lab, &left)| (left, lab))).into_iter()
}

/// In sentences, if `cost` is more than is left at some lab.
pub fn shortfall(budgets: &Budgets, request: &SearchRequest, cost: Cost) -> Option<String> {
    let mut short = left_for(budgets, request).take_while(|it| it.0 < cost.total());
    let (left, lab) = short.next()?;
    let others = match short.count() {
        0 => String::new(),
        1 => ", and too little at one more lab".to_owned(),
        more => format!(", and too little at {more} more labs"),
    };
    Some(format!(
        "Your daily budget will not last. This run takes up to {} spectra of it, and {left} are left \
         at {}{others}. Such a lab will decline the rest until 00:00 UTC. For more, ask the lab to trust you.",
        cost.total(),
        printable(lab),
    ))
}

/// Of the first `most`. If there may be more, also the share of the file that those take.
fn count_spectra(path: &Path, most: usize) -> (u64, Option<f64>) {
    struct Counting<'a>(fs::File, &'a AtomicUsize);
    impl Read for Counting<'_> {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            self.0.read(buffer).inspect(|&length| _ = self.1.fetch_add(length, Relaxed))
        }
    }
    let bytes = AtomicUsize::new(0);
    let count = || {
        let file = formats::open(path).ok()?;
        let size = file.metadata().ok()?.len();
        let entries =
            formats::read_queries(Counting(file, &bytes), &path.to_string_lossy()).ok()?;
        let spectra = entries.flatten().take(most).count();
        Some((spectra as u64, (spectra == most).then(|| bytes.load(Relaxed) as f64 / size as f64)))
    };
    count().unwrap_or_default()
}

fn count_lookups(settings: &Settings) -> u64 {
    // A pipe can be read only once.
    let fasta = settings.fasta.as_deref().filter(|it| settings.looks_up_proteins && it.is_file());
    let excerpt = fasta.and_then(|it| Excerpt::read(open_fasta(it, "--fasta").ok()?, []).ok());
    let entries = excerpt.iter().flat_map(|it| it.entries.values());
    BTreeSet::from_iter(entries.flat_map(|it| it.tryptic_peptides())).len() as u64
}
