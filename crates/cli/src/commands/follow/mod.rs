//! `spectramesh follow`: a standing search of new deposits.

mod counting;
mod proteins;
mod sightings;
mod state;

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use api::{
    Coverage, IdentifyAnswer, MAX_IDENTIFY_SPECTRA, QuerySpectrum, SearchAnswer, SearchRequest,
    Status, Verdict,
};
use client::{Gateways, Misfits, printable};
use identify::DECOY_SHIFT;
use serde::Serialize;
use serde_json::json;
use spectra::SearchOptions;
use tokio::signal::unix::{SignalKind, signal};

use self::proteins::Sequences;
use self::state::{Progress, State, may_be_retired};
use super::search::INCOMPLETE;
use super::seen::Minimums;
use crate::connection::Connection;
use crate::output::warn;
use crate::protein_input::ProteinInput;

/// With `--once`, a round within which a hit has gone is followed by another, up to this many in all.
const MOST_ROUNDS: usize = 3;

#[derive(clap::Args)]
#[command(mut_group("Minimums", |flags| flags.requires("sightings")))]
pub struct Arguments {
    /// The spectra to look for: MGF, mzML or mzXML, gzipped or not.
    #[arg(required_unless_present = "fasta", conflicts_with = "fasta")]
    file: Option<PathBuf>,
    /// Print a lab's sightings whenever its new deposits have any, in place of confident matches.
    #[arg(long, conflicts_with = "fasta")]
    sightings: bool,
    #[command(flatten)]
    minimums: Minimums,
    /// Where to remember what was searched and printed [default: FILE.follow.json, or FILE.follow-sightings.json].
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,
    /// The pause between two rounds.
    #[arg(long, value_name = "SECONDS", default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    every: u64,
    /// Stop after one round, and exit with 3 if it lacked a lab.
    #[arg(long)]
    once: bool,
    /// Print each match as a line of JSON.
    #[arg(long)]
    json: bool,
    /// The fragment tolerance in m/z, plus or minus; 0.5 for an ion trap [default: 0.02].
    #[arg(long, value_name = "DA", conflicts_with = "fasta")]
    fragment_da: Option<f64>,
    /// How long each batch waits for slow labs.
    #[arg(long, value_name = "MS", default_value_t = 5000)]
    deadline_ms: i64,
    #[command(flatten)]
    proteins: ProteinInput,
    #[command(flatten)]
    connection: Connection,
    /// With --mesh: as which of its researchers [default: the first].
    #[arg(long, value_name = "NAME")]
    researcher: Option<String>,
}

/// What is followed, in batches that each have their key in the state.
enum Subject {
    Spectra(Vec<(String, Vec<QuerySpectrum>)>),
    Proteins(Sequences),
    Sightings(Vec<(String, sightings::Batch)>),
}

impl Subject {
    /// Each batch's key, with the digests of its spectra and their decoys.
    fn outlines(&self) -> BTreeMap<String, Vec<String>> {
        let digests_of = |spectra: &[QuerySpectrum]| {
            let queries = identify::with_decoys(spectra.to_vec()).into_iter();
            queries.map(|query| digest(&QuerySpectrum { id: String::new(), ..query })).collect()
        };
        match self {
            Subject::Spectra(all) => {
                all.iter().map(|(key, it)| (key.clone(), digests_of(it))).collect()
            }
            Subject::Sightings(all) => {
                all.iter().map(|(key, it)| (key.clone(), sightings::names_in(it))).collect()
            }
            Subject::Proteins(all) => {
                all.batches.iter().map(|(key, _)| (key.clone(), vec![])).collect()
            }
        }
    }
}

struct Follower {
    gateways: Gateways,
    /// Without spectra.
    request: SearchRequest,
    options: SearchOptions,
    state: State,
    state_path: PathBuf,
    prints_json: bool,
    /// A remembered hit went within the last round. It may have hidden another.
    has_lost_a_hit: bool,
    /// A gateway has taken the token. Until then the state is not saved, since the gateways may be
    /// of one mesh and the token of another.
    is_admitted: bool,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { fragment_da, deadline_ms, .. } = &arguments;
    let file =
        arguments.file.as_ref().or(arguments.proteins.fasta.as_ref()).expect("one is required");
    let mut request = SearchRequest {
        fragment_da: *fragment_da,
        deadline_ms: Some(*deadline_ms),
        context: Some(true),
        ..Default::default()
    };
    let options = match arguments.sightings {
        true => {
            request = arguments.minimums.set_in(request).for_sightings();
            request.options()
        }
        false => identify::search_options(&mut request),
    };
    let options = options.map_err(|problem| anyhow!(problem.detail))?;
    let credentials = arguments.connection.to_gateways(arguments.researcher.as_deref())?;
    let proteins = arguments.proteins.digest()?;
    let spectra = match &proteins {
        Some(_) => Vec::new(),
        None => read_spectra(file, &request)?,
    };
    let ending = if arguments.sightings { "follow-sightings.json" } else { "follow.json" };
    let state_path = arguments.state.clone().unwrap_or_else(|| file.with_added_extension(ending));
    let _lock = State::lock(&state_path)?;
    let mut state = State::load(&state_path)?;
    // This only shows that it can be written. What follows rests on credentials that may be refused.
    state.save(&state_path)?;
    if !state.turn_to(&credentials) {
        warn(
            "This file was followed before with other gateways and another token, so this is taken for another mesh. All that it has is printed.",
        );
    }
    let urls = &state.mesh.urls;
    let subject = match proteins {
        Some(proteins) => Subject::Proteins(Sequences::of(proteins, urls)),
        None if arguments.sightings => {
            let batches =
                sightings::batches_of(spectra, &(urls, &options, request.min_matched_peaks))?;
            Subject::Sightings(sightings::regroup(batches, &state))
        }
        None => Subject::Spectra(
            (batches_of(spectra)?.into_iter())
                .map(|spectra| (digest(&(urls, &options, DECOY_SHIFT, &spectra)), spectra))
                .collect(),
        ),
    };
    state.set_batches(subject.outlines());
    let (gateways, prints_json) = (Gateways::new(credentials)?, arguments.json);
    let mut follower = Follower {
        gateways,
        request,
        options,
        state,
        state_path,
        prints_json,
        has_lost_a_hit: false,
        is_admitted: false,
    };

    if matches!(subject, Subject::Spectra(_)) {
        warn("A match that is printed has no error rate. It is a candidate, so confirm it.");
    }

    // A signal ends it only while it waits, and never between printing a match and saving that.
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let pause = (!arguments.once).then(|| Duration::from_secs(arguments.every));
    tokio::select! {
        outcome = follower.follow(&subject, pause) => return outcome,
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
    }
    // The next start judges what this round has found.
    if matches!(subject, Subject::Spectra(_))
        && follower.is_admitted
        && follower.state.judged_with.is_none()
    {
        follower.state.save(&follower.state_path)?;
    }
    if arguments.once {
        warn("The round was stopped before its end, so a match may be missing. Run it again.");
        return Ok(ExitCode::from(INCOMPLETE));
    }
    Ok(ExitCode::SUCCESS)
}

fn read_spectra(path: &Path, request: &SearchRequest) -> anyhow::Result<Vec<QuerySpectrum>> {
    let mut entries = formats::read_queries(formats::open(path)?, &path.to_string_lossy())?;
    let (mut spectra, mut misfits) = (Vec::new(), Misfits::new(request));
    for entry in &mut entries {
        let entry = entry?;
        misfits.note(&entry.acquisition, &entry.spectrum);
        let id = &entry.id[..entry.id.floor_char_boundary(api::MAX_ID_BYTES)];
        spectra.push(QuerySpectrum::new(id, entry.spectrum));
    }
    entries.warnings().iter().for_each(|warning| eprintln!("warning: {warning}"));
    misfits
        .warnings(&path.to_string_lossy(), request)
        .iter()
        .for_each(|it| eprintln!("warning: {it}"));
    Ok(spectra)
}

fn batches_of(mut spectra: Vec<QuerySpectrum>) -> anyhow::Result<Vec<Vec<QuerySpectrum>>> {
    for QuerySpectrum { id, .. } in spectra.extract_if(.., |it| it.charge.is_none()) {
        eprintln!("warning: {} has no charge, so no match of it can be confident.", printable(&id));
    }
    ensure!(!spectra.is_empty(), "there is no MS2 spectrum with a charge to follow");
    Ok(spectra.chunks(MAX_IDENTIFY_SPECTRA).map(<[_]>::to_vec).collect())
}

fn digest(value: &impl Serialize) -> String {
    let json = serde_json::to_vec(value).expect("it is plain data");
    blake3::hash(&json).to_hex()[..32].to_owned()
}

/// A spectrum without a title is called `index=N`, and N changes when another is put before it.
fn digest_without_place(spectrum: &QuerySpectrum) -> String {
    match spectrum.id.strip_prefix("index=").is_some_and(|place| place.parse::<u64>().is_ok()) {
        true => digest(&QuerySpectrum { id: String::new(), ..spectrum.clone() }),
        false => digest(spectrum),
    }
}

impl Follower {
    async fn follow(
        &mut self,
        subject: &Subject,
        pause: Option<Duration>,
    ) -> anyhow::Result<ExitCode> {
        let (mut last_notice, mut rounds) = (String::new(), 1);
        loop {
            let round = match subject {
                Subject::Spectra(batches) => self.round(batches).await,
                Subject::Proteins(sequences) => self.round_of_sequences(sequences).await,
                Subject::Sightings(batches) => self.round_of_sightings(batches).await,
            };
            if round.is_ok() {
                self.note_admission()?;
            }
            let (notice, is_complete) = match round {
                Ok(lacked) if lacked.covered.is_empty() && lacked.missing.is_empty() => {
                    ("The mesh has no lab, so nothing was searched.".to_owned(), false)
                }
                Ok(lacked) => (describe_coverage(&lacked), lacked.has_all_wanted()),
                Err(error) => match error.downcast_ref() {
                    Some(client::Error::GaveUp { last, .. }) if pause.is_some() => {
                        (format!("No gateway answers, and nothing is lost by that: {last}"), false)
                    }
                    _ => return Err(error),
                },
            };
            if notice != last_notice {
                warn(&notice);
                last_notice = notice;
            }
            match pause {
                Some(pause) => tokio::time::sleep(pause).await,
                None if !is_complete => return Ok(ExitCode::from(INCOMPLETE)),
                None if !self.has_lost_a_hit => return Ok(ExitCode::SUCCESS),
                None if rounds < MOST_ROUNDS => rounds += 1,
                None => {
                    warn("Hits were withdrawn meanwhile, so a match may be missing. Run it again.");
                    return Ok(ExitCode::from(INCOMPLETE));
                }
            }
        }
    }

    fn note_admission(&mut self) -> anyhow::Result<()> {
        match std::mem::replace(&mut self.is_admitted, true) {
            true => Ok(()),
            false => self.state.save(&self.state_path),
        }
    }

    /// Returns what some batch lacked, and the labs that some batch covered.
    async fn round(
        &mut self,
        batches: &[(String, Vec<QuerySpectrum>)],
    ) -> anyhow::Result<Coverage> {
        let (mut lacked, mut is_unsaved) = (Coverage::default(), false);
        // The labs that some batch covered, and that have not shut the researcher out since.
        let mut open = BTreeMap::new();
        for (key, spectra) in self.furthest_behind_first(batches) {
            let mut request = SearchRequest {
                spectra: identify::with_decoys(spectra.clone()),
                ..self.request.clone()
            };
            let mut answer = self.search_new_deposits(key, &mut request).await?;
            self.note_admission()?;
            lacked.missing.extend(answer.coverage.missing.clone());
            lacked.covered.extend(answer.coverage.covered.clone());
            lacked.stale_members |= answer.coverage.stale_members;
            open.extend(answer.coverage.covered.clone());
            open.retain(|lab, _| !answer.coverage.denies_access(lab));
            self.state.note_sources(&mut answer);
            let progress = self.state.batches.entry(key.clone()).or_default();
            // A gateway may forget the name of a lab that has left, and another lab may take it.
            let labs = progress.searched.len();
            progress.searched.retain(|lab, _| !answer.coverage.has_taken_out(lab));
            is_unsaved |= progress.searched.len() < labs;
            if progress.drop_settled_rivals(&answer.coverage) {
                self.state.judged_with = None;
            }
            if progress.is_behind(&answer.coverage) {
                progress.merge(&mut answer, &request);
                self.state.judged_with = None;
            }
        }
        self.has_lost_a_hit = false;
        if self.state.judged_with.as_ref() != Some(&open) {
            let (spectra, mut assessed) = self.judge(batches);
            // A round can take long, and a deposit or a lab may have gone since its batch.
            let mut now = self.gateways.current_coverage(self.request.deadline_ms).await?;
            let labs =
                BTreeSet::from_iter(self.state.batches.values().flat_map(Progress::labs_with_hits));
            self.gateways.list_retired(&mut now, |lab| labs.contains(lab)).await?;
            let wanted = open.keys().filter(|lab| labs.contains(lab.as_str()));
            lacked.missing.extend(now.silent_about(&wanted.cloned().collect()));
            open.retain(|lab, _| now.covered.contains_key(lab));
            self.has_lost_a_hit = self.state.batches.values().any(|it| it.has_lost_a_hit(&now));
            assessed.search.coverage = Coverage { covered: open.clone(), ..now };
            self.report(spectra, &assessed)?;
            self.state.forget_unused_sources();
            (self.state.judged_with, is_unsaved) = ((!self.has_lost_a_hit).then_some(open), true);
        }
        if is_unsaved {
            self.state.save(&self.state_path)?;
        }
        Ok(lacked)
    }

    /// Searches all deposits instead, if what is remembered of the batch no longer holds.
    async fn search_new_deposits(
        &mut self,
        key: &str,
        request: &mut SearchRequest,
    ) -> anyhow::Result<SearchAnswer> {
        if let Some(progress) = self.state.batches.get_mut(key) {
            request.after = Some(progress.searched.clone());
            match self.gateways.search(request).await {
                Ok(mut answer) => {
                    let labs = progress.labs_with_hits();
                    self.gateways
                        .list_retired(&mut answer.coverage, |lab| labs.contains(lab))
                        .await?;
                    let (then, now) = (progress.era.as_deref(), answer.coverage.era.as_deref());
                    if !progress.is_outdated(&answer.coverage)
                        && self.gateways.renumbered(&progress.searched, then, now).await?.is_empty()
                    {
                        progress.era.clone_from(&answer.coverage.era);
                        return Ok(answer);
                    }
                }
                // The mesh may no longer know a lab that `after` names.
                Err(client::Error::Rejected(problem)) if problem.status == 400 => {}
                Err(error) => return Err(error.into()),
            }
            // At once, because a count that has fallen may have risen again by the next round.
            progress.start_again();
            self.state.judged_with = None;
            self.state.save(&self.state_path)?;
        }
        request.after = Some(BTreeMap::new());
        Ok(self.gateways.search(request).await?)
    }

    /// Only the whole file tells which matches are confident. The answer has no coverage yet.
    fn judge<'a>(
        &self,
        batches: &'a [(String, Vec<QuerySpectrum>)],
    ) -> (Vec<&'a QuerySpectrum>, IdentifyAnswer) {
        let mut news = SearchAnswer {
            status: Status::Partial,
            coverage: Coverage::default(),
            results: Vec::new(),
            contacts: self.state.contacts.clone(),
            deposits: self.state.contexts.clone(),
        };
        let (mut spectra, mut results, mut assessments) = (Vec::new(), Vec::new(), Vec::new());
        for (key, batch) in batches {
            let Some(progress) = self.state.batches.get(key) else { continue };
            news.results = progress.results(&self.request);
            if !news.results.is_empty() {
                let mut assessed = identify::assess_batch(batch, news, &self.options);
                for (result, it) in assessed.search.results.iter().zip(&mut assessed.assessments) {
                    let best = it.target.as_ref().map(|found| &result.hits[found.rank - 1]);
                    if best.is_some_and(|hit| progress.is_only_a_rival(hit)) {
                        it.verdict = Verdict::Weak;
                    }
                }
                spectra.extend(batch);
                results.append(&mut assessed.search.results);
                assessments.extend(assessed.assessments);
                news = assessed.search;
            }
        }
        (spectra, IdentifyAnswer { search: SearchAnswer { results, ..news }, assessments })
    }

    /// Prints the confident matches that are new.
    fn report(
        &mut self,
        spectra: Vec<&QuerySpectrum>,
        assessed: &IdentifyAnswer,
    ) -> anyhow::Result<()> {
        let winners =
            Vec::from_iter(assessed.assessments.iter().filter_map(|it| it.winner.clone()));
        let least_margin = identify::least_margin(&winners);
        let results = assessed.search.results.iter().zip(&assessed.assessments);
        for (spectrum, (result, assessment)) in spectra.into_iter().zip(results) {
            let (Verdict::Confident, Some(found)) = (assessment.verdict, &assessment.target) else {
                continue;
            };
            let (id, hit) = (&spectrum.id, &result.hits[found.rank - 1]);
            // A lab that is missing may have withdrawn a remembered hit.
            if found.margin < least_margin
                || !assessed.search.coverage.covered.contains_key(&hit.lab)
                || may_be_retired(hit, &assessed.search.coverage)
            {
                continue;
            }
            let (reported, peptide) =
                (&mut self.state.reported, identify::peptide_key(&found.peptide));
            // An earlier release remembered the place too.
            let is_known_by_place = reported.contains(&(digest(spectrum), peptide.clone()));
            if !reported.insert((digest_without_place(spectrum), peptide)) || is_known_by_place {
                continue;
            }
            let contact = assessed.search.contacts.get(&hit.lab);
            let line = if self.prints_json {
                let mut line = json!(hit);
                (line["id"], line["margin"], line["contact"]) =
                    (json!(id), json!(found.margin), json!(contact));
                line["context"] = json!(client::context_of(hit, &assessed.search.deposits));
                line.to_string()
            } else {
                let api::Hit { peptide, charge, score, lab, deposit, .. } = hit;
                let contact =
                    contact.map(|contact| format!(", contact {contact}")).unwrap_or_default();
                let context = client::describe_context_of(hit, &assessed.search.deposits);
                let context = context.map(|words| format!(" ({words})")).unwrap_or_default();
                format!(
                    "{id}: {peptide}/{charge}, score {score:.3}, at {lab} in deposit {deposit}{context}{contact}"
                )
            };
            writeln!(std::io::stdout(), "{}", printable(&line))?;
        }
        Ok(())
    }
}

fn describe_coverage(Coverage { missing, stale_members, .. }: &Coverage) -> String {
    const MOST_NAMED: usize = 10;
    let named = missing.iter().take(MOST_NAMED).map(|(lab, reason)| format!("{lab} ({reason})"));
    let mut labs = Vec::from_iter(named);
    labs.extend(
        (missing.len() > MOST_NAMED).then(|| format!("{} more", missing.len() - MOST_NAMED)),
    );
    if *stale_members {
        labs.push("any lab that has joined since the gateway last read the directory".to_owned());
    }
    if labs.is_empty() {
        return "Every lab's deposits have been searched.".to_owned();
    }
    format!("Missing, and searched as soon as they answer again: {}.", labs.join(", "))
}
