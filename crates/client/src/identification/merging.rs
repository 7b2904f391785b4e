//! Pooling the results of separate runs, as if their files had been given together.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use api::{Coverage, SearchRequest};
use serde_json::json;

use super::reach::{Holding, unknown_for};
use super::reference::{Reference, because};
use super::saved::{self, Head, Location};
use super::searched::SearchedFile;
use super::{Checkpoint, Identification, ProteinFiles, Searched, Settings, outputs, refuse_copies};
use crate::{RunSummary, Variant, VariantSearch, printable};

const LABS_NAMED: usize = 10;
const FOLDERS_NAMED: usize = 3;

/// Lab to each way in which it was searched, to the folders of those runs.
pub(super) type CoverageDifferences = BTreeMap<String, BTreeMap<String, Vec<String>>>;

/// What is left out is taken from the runs, which must then agree on it.
#[derive(Clone, Debug, Default)]
pub struct MergeOptions {
    pub fasta: Option<PathBuf>,
    pub background: Option<PathBuf>,
    pub fdr: Option<f64>,
}

struct Part {
    folder: String,
    head: Head,
    /// The number of its first file among all.
    first_file: usize,
}

impl Identification {
    /// Each of `folders` has the results of one run. No lab is asked.
    pub fn merge(folders: &[PathBuf], mut given: MergeOptions) -> io::Result<Identification> {
        let open = |fasta| ProteinFiles::open(fasta, given.background.as_deref());
        let mut proteins = given.fasta.as_deref().map(open).transpose()?;
        let (mut searched, mut parts) = (Searched::default(), Vec::new());
        for folder in folders {
            parts.push(Part::read(folder, &mut searched)?);
        }
        let with_background = parts.iter().find(|it| it.head.background.is_some());
        if let Some(part) = with_background.filter(|_| given.background.is_none())
            && let Some(files) = proteins.take()
        {
            refuse_other_proteins(files, part, &parts)?;
            given.fasta = None;
        }
        let settings = settings_of(&parts, given)?;
        let (mut marks, mut names) = (Vec::new(), Vec::new());
        for Part { folder, head, .. } in &mut parts {
            for file in &mut head.files {
                marks.push(std::mem::take(&mut file.marks));
                names.push(format!("{} of {folder}", file.location.given).into());
            }
        }
        refuse_copies(&names, &marks)?;

        let mut run = Identification::judge(settings, searched);
        run.marks = marks;
        let saved = parts.iter().flat_map(|it| &it.head.files);
        run.files.iter_mut().zip(saved).for_each(|(file, saved)| file.kept = saved.kept.clone());
        for (Part { folder, head, .. }, path) in parts.iter().zip(folders) {
            head.notes.iter().for_each(|it| run.note(format!("{folder}: {}", printable(it))));
            if path.join(Checkpoint::FILE_NAME).exists() {
                run.note(format!("{folder} has an unfinished run. Its last results were merged."));
            }
        }
        run.note_differences(&parts);
        run.add_variants(&mut parts);
        let reference = match proteins {
            Some(files) => Some(Reference::read(files, run.sequences())?),
            None => parts[0].head.reference.clone(),
        };
        if let Some(mut reference) = reference {
            let (alike, others): (Vec<_>, _) =
                parts.into_iter().partition(|it| it.hashes() == Some(&reference.hashes));
            // The proteins have chosen which shifts were searched, so no variant can be judged again.
            if !others.is_empty() && run.variants.take().is_some() {
                let others = list(&Vec::from_iter(others.into_iter().map(|it| it.folder)));
                run.note(format!(
                    "Variants are left out, because {others} had another --fasta or --background. \
                     Search again with these."
                ));
            }
            alike.into_iter().filter_map(|it| it.head.reference).for_each(|it| reference.add(it));
            run.infer_from(reference)?;
            run.judge_samples()?;
        }
        Ok(run)
    }

    fn note_differences(&mut self, parts: &[Part]) {
        let coverages = || parts.iter().map(|it| (&it.folder, &it.head.summary.shown.coverage));
        let labs = coverages().flat_map(|(_, it)| it.covered.keys().chain(it.missing.keys()));
        for lab in BTreeSet::from_iter(labs) {
            let mut ways = BTreeMap::<_, Vec<_>>::new();
            for (folder, coverage) in coverages() {
                ways.entry(describe(lab, coverage)).or_default().push(folder.clone());
            }
            if ways.len() == 1 {
                ways = ways_of_filter(lab, parts);
                self.summary.uneven_coverage |= ways.len() > 1;
            }
            if ways.len() > 1 {
                self.coverage_differences.insert(lab.clone(), ways);
            }
        }
        let differences = std::mem::take(&mut self.coverage_differences);
        for (lab, ways) in differences.iter().take(LABS_NAMED) {
            let ways = ways.iter().map(|(way, folders)| format!("{way} in {}", list(folders)));
            let ways = Vec::from_iter(ways).join("; ");
            self.note(format!("The runs differ in their coverage of {}: {ways}.", printable(lab)));
        }
        if let more @ 1.. = differences.len().saturating_sub(LABS_NAMED) {
            self.note(format!(
                "They differ at {more} more labs, which `coverage_differences` of summary.json lists."
            ));
        }
        let first = &parts[0];
        let other = |differs: &dyn Fn(&Head, &Head) -> bool| {
            parts.iter().find(|it| differs(&it.head, &first.head)).map(|it| &it.folder)
        };
        let era = |it: &Head| it.summary.shown.coverage.era.clone();
        if let Some(other) = other(&|a, b| era(a) != era(b)).filter(|_| differences.is_empty()) {
            self.note(format!(
                "The directory has restarted between the runs in {} and {other}. If it was restored \
                 from a backup, a deposit's number may mean another file in each.",
                first.folder
            ));
        }
        if let Some(other) = other(&|a, b| a.version != b.version) {
            self.note(format!(
                "The runs in {} and {other} are from different releases, which may judge a match \
                 differently.",
                first.folder
            ));
        }
        self.coverage_differences = differences;
    }

    fn add_variants(&mut self, parts: &mut [Part]) {
        let lacking = parts.iter().filter(|it| it.head.variants.is_none());
        let lacking = Vec::from_iter(lacking.map(|it| it.folder.clone()));
        if lacking.is_empty() {
            let all = self.variants.insert(VariantSearch::default());
            for Part { head, first_file, .. } in parts {
                let (summary, found) = head.variants.take().expect("every part has them");
                all.summary.append(summary.into());
                all.found.extend(
                    found.into_iter().map(|it| Variant { file: *first_file + it.file, ..it }),
                );
            }
        } else if lacking.len() < parts.len() {
            let lacking = list(&lacking);
            self.note(format!("Variants are left out, because {lacking} had no --variants."));
        }
    }
}

impl Part {
    fn hashes(&self) -> Option<&(String, Option<String>)> {
        self.head.reference.as_ref().map(|it| &it.hashes)
    }

    fn read(folder: &Path, searched: &mut Searched) -> io::Result<Part> {
        let (path, first_file) = (folder.join(outputs::SAVED.name), searched.files.len());
        let cannot_use = because(format!("cannot use {}", path.display()));
        let file = File::open(&path).map_err(|error| match error.kind() {
            ErrorKind::NotFound | ErrorKind::NotADirectory => io::Error::other(format!(
                "{} has no finished results to merge; give a folder that `identify -o` has written, \
                 with its {}. Releases before 0.5.0 did not write that",
                folder.display(),
                outputs::SAVED.name
            )),
            _ => cannot_use(error),
        })?;
        let reading = saved::read(file, |mut record| {
            record.0.scan.file += first_file;
            searched.files.resize_with(record.0.scan.file + 1, SearchedFile::default);
            searched.push(record);
        });
        let mut head = reading.map_err(cannot_use)?;
        searched.files.resize_with(first_file + head.files.len(), SearchedFile::default);
        if head.request.filter.as_ref().is_some_and(|fields| !fields.is_empty()) {
            mark_unknown_deposits(
                &mut head,
                &unknown_for(&std::path::absolute(folder)?.to_string_lossy()),
            );
        }
        for (file, number) in head.files.iter_mut().zip(first_file..) {
            searched.set_coverage(number, (*std::mem::take(&mut file.coverage)).clone());
        }
        searched.summary.append(RunSummary::from(head.summary.clone()));
        searched.labs_with_nameless_hits.append(&mut head.labs_with_nameless_hits);
        Ok(Part { folder: printable(&folder.to_string_lossy()).into_owned(), head, first_file })
    }
}

/// Where a lab did not say which deposits the filter kept, the run is like no other.
fn mark_unknown_deposits(head: &mut Head, unknown: &str) {
    for file in &mut head.files {
        for (lab, _) in file.coverage.covered.iter().filter(|it| *it.1 > 0) {
            Arc::make_mut(&mut file.kept).entry(lab.clone()).or_insert_with(|| unknown.to_owned());
        }
    }
    let marked = |it: Holding| Holding { kept: it.kept.or(Some(unknown.to_owned())), ..it };
    for all in
        head.reference.iter_mut().flat_map(|it| &mut it.holdings).flat_map(BTreeMap::values_mut)
    {
        *all = std::mem::take(all).into_iter().map(marked).collect();
    }
}

/// Each set of the lab's deposits that the filter has kept, with the folders of those runs.
fn ways_of_filter(lab: &str, parts: &[Part]) -> BTreeMap<String, Vec<String>> {
    let mut ways = BTreeMap::<_, Vec<_>>::new();
    for Part { folder, head, .. } in parts {
        for kept in BTreeSet::from_iter(head.files.iter().filter_map(|it| it.kept.get(lab))) {
            let way = format!("the deposits that --where kept ({})", printable(kept));
            ways.entry(way).or_default().push(folder.clone());
        }
    }
    ways
}

/// A merge that is given no background keeps that of the runs, of which `part` is one. They have
/// saved it only as far as their own FASTA file needs it.
fn refuse_other_proteins(given: ProteinFiles, part: &Part, parts: &[Part]) -> io::Result<()> {
    let fasta = Reference::read(given, BTreeSet::new())?.hashes.0;
    if parts
        .iter()
        .all(|it| it.hashes() == part.hashes() && it.hashes().is_some_and(|it| it.0 == fasta))
    {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "the run in {} had a --background, without which its peptides would count for the proteins \
         of --fasta; give the --background too",
        part.folder
    )))
}

fn settings_of(parts: &[Part], given: MergeOptions) -> io::Result<Settings> {
    let first = parts.first().ok_or_else(|| io::Error::other("give the folders to merge"))?;
    let own =
        Settings::new(Vec::new(), first.head.request.clone(), given.fdr.unwrap_or(first.head.fdr));
    let mut settings = own.map_err(|problem| io::Error::other(problem.detail))?;
    let hashes = |it: &Head| it.reference.as_ref().map(|it| it.hashes.clone());
    for Part { folder, head, .. } in parts {
        let refuse = |what: &str| {
            Err(io::Error::other(format!(
                "the runs in {} and {folder} differ in {what}",
                first.folder
            )))
        };
        let theirs = Settings::new(Vec::new(), head.request.clone(), settings.fdr);
        let theirs = theirs.map_err(|problem| io::Error::other(problem.detail))?;
        let [own, theirs] = [&settings, &theirs].map(matching_of);
        if let Some(name) =
            own.keys().chain(theirs.keys()).find(|&it| own.get(it) != theirs.get(it))
        {
            return refuse(&format!(
                "`{name}`, so their matches cannot be counted together; search them with the same options"
            ));
        }
        if given.fdr.is_none() && head.fdr != settings.fdr {
            return refuse("their --fdr; give the one that you want");
        }
        if given.fasta.is_none() && hashes(head) != hashes(&first.head) {
            return refuse("their --fasta or --background; give the ones that you want");
        }
        // The coverage says which labs were searched.
        let (own, theirs) = (&mut settings.request, &head.request);
        own.labs.take_if(|it| Some(&*it) != theirs.labs.as_ref());
        own.exclude_labs.take_if(|it| Some(&*it) != theirs.exclude_labs.as_ref());
        own.as_of.take_if(|it| Some(&*it) != theirs.as_of.as_ref());
    }

    let files =
        || parts.iter().flat_map(|part| part.head.files.iter().map(move |it| (part, &it.location)));
    let mut counts = BTreeMap::<_, usize>::new();
    for (_, Location { given, absolute }) in files() {
        BTreeSet::from([given, absolute])
            .into_iter()
            .for_each(|it| *counts.entry(it).or_default() += 1);
    }
    for (part, Location { given, absolute }) in files() {
        // Pipelines often give every sample the same name, in a folder of its own.
        let name = [given, absolute].into_iter().find(|it| counts[it] == 1).cloned();
        let name = PathBuf::from(name.unwrap_or_else(|| format!("{}/{given}", part.folder)));
        settings.locations.insert(name.clone(), absolute.into());
        settings.files.push(name);
    }
    (settings.fasta, settings.background) = match given.fasta {
        Some(fasta) => (Some(fasta), given.background),
        None => {
            let mut take = |it: &Location| {
                settings.locations.insert((&it.given).into(), (&it.absolute).into());
                PathBuf::from(&it.given)
            };
            (first.head.fasta.as_ref().map(&mut take), first.head.background.as_ref().map(take))
        }
    };
    Ok(settings)
}

/// The settings that decide what a spectrum matches in a lab that is covered.
fn matching_of(settings: &Settings) -> serde_json::Map<String, serde_json::Value> {
    let SearchRequest { filter, after, .. } = settings.request.clone();
    let request = SearchRequest { filter, after, ..SearchRequest::default() };
    let mut all = Settings { request, ..settings.clone() }.to_json();
    let isotope_errors = BTreeSet::from_iter(settings.options.isotope_errors.iter());
    all.insert("isotope_errors".to_owned(), json!(isotope_errors));
    all
}

fn describe(lab: &str, coverage: &Coverage) -> String {
    match (coverage.covered.get(lab), coverage.missing.get(lab), coverage.retired_count(lab)) {
        (Some(deposits), _, 0) => format!("up to deposit {deposits}"),
        (Some(deposits), _, retired) => format!("up to deposit {deposits} with {retired} retired"),
        (None, Some(reason), _) => format!("missing ({})", printable(reason)),
        (None, None, _) => "no member".to_owned(),
    }
}

fn list(folders: &[String]) -> String {
    match folders.split_at(folders.len().min(FOLDERS_NAMED)) {
        (named, []) => named.join(", "),
        (named, rest) => format!("{} and {} more", named.join(", "), rest.len()),
    }
}
