//! The one search behind every endpoint: a prepared batch goes in, and the labs' answer comes out.

use std::sync::Arc;
use std::time::{Duration, Instant};

use api::{Problem, SearchRequest};
use search::{Answer, Batch, BatchParams, ClockMarks, PackedBatch, Selection, Work};
use spectra::{Query, SearchOptions};

use super::answer::ViewFacts;
use super::caller::Caller;
use super::cancel_on_hangup::CancelOnDrop;
use super::deadline::{Deadline, USUAL_HIT_BYTES, refuse_after};
use super::resource_shares::out_of_memory;
use super::retired::RetiredLists;
use super::{Gateway, lease_refresh, selection};

/// What a lab takes in an answer's coverage.
const USUAL_LAB_BYTES: usize = 20;
/// A witness whose reply takes longer could confirm nothing.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(2);
/// A batch waits for the directory no longer than this, nor for more than a third of its time.
const READ_TIMEOUT: Duration = Duration::from_secs(1);
/// A lab is asked again at most once after each of these.
const PAUSES_BETWEEN_TRIES: [Duration; 3] =
    [Duration::from_millis(10), Duration::from_millis(60), Duration::from_millis(200)];

/// A request, with its spectra prepared and packed.
pub(super) struct Search {
    pub ids: Vec<String>,
    pub packed: PackedBatch,
    pub options: SearchOptions,
    pub selection: Selection,
    pub work: Work,
}

/// What the labs answered.
pub(super) struct Searched {
    pub answer: Answer,
    /// One for each spectrum.
    pub ids: Vec<String>,
    pub view: ViewFacts,
}

impl Search {
    /// `options` and `queries` are those of `request`, once it has been checked.
    pub fn of(mut request: SearchRequest, options: SearchOptions, queries: &[Query]) -> Search {
        let selection = selection::take(&mut request);
        let ids = request.spectra.into_iter().map(|spectrum| spectrum.id).collect();
        Search { ids, packed: PackedBatch::new(queries), options, selection, work: Work::Search }
    }

    /// A look-up of a canonical peptide, at all labs.
    pub fn lookup(peptide: &str) -> Search {
        Search {
            ids: Vec::new(),
            packed: PackedBatch::for_lookup(),
            options: SearchOptions::default(),
            selection: Selection::default(),
            work: Work::Lookup(peptide.into()),
        }
    }
}

/// Routes an admitted batch, and waits for the labs as long as the deadline allows.
pub(super) async fn search(
    gateway: &Arc<Gateway>,
    caller: &mut Caller,
    Search { ids, packed, options, selection, work }: Search,
    deadline: Deadline,
) -> Result<Searched, Problem> {
    let cut_off = deadline.cut_off(packed.len() * usize::from(options.k));
    refuse_after(deadline.last_start(0))?;
    let pacing = &gateway.shares.pacing;
    let _turn = pacing.wait_for_turn(&caller.researcher, &options, packed.len(), deadline).await?;
    selection::check(gateway, &selection, deadline.arrival, cut_off).await?;
    selection::catch_up(gateway, &selection, deadline.arrival, cut_off).await;
    let is_renewed = renew_view_if_unwitnessed(gateway, cut_off).await;

    let (batch, clock_marks) = {
        let directory_cache = gateway.directory_cache.read();
        let clock_marks =
            gateway.can_rely_on(&directory_cache).then(|| directory_cache.clock_marks.clone());
        let is_fresh = |marks: &Arc<ClockMarks>| is_renewed || marks.has_witness_elsewhere;
        let require_lease = !clock_marks.as_ref().is_some_and(is_fresh);
        let groups = directory_cache.groups_of(&caller.researcher);
        let (researcher, batch) = ((*caller.researcher).into(), rand::random());
        let params = BatchParams {
            options,
            researcher,
            groups,
            batch,
            require_lease,
            priority: caller.priority,
            work,
            ..BatchParams::default()
        };
        (directory_cache.view.route(params, packed, &selection), clock_marks)
    };
    // A researcher who narrows a search also chooses which lab wins it.
    let is_even_contest = selection == Selection::default();
    // It can be as large as the body, whose memory is about to be given back.
    drop(selection);
    let era = batch.params.era;
    caller.memory.resize(usual_answer_bytes(&batch, &ids)).map_err(out_of_memory)?;
    let (answer, is_stale) = match clock_marks {
        Some(marks) => ask_with_witness(gateway, caller, batch, marks, cut_off).await?,
        None => (ask_labs(gateway, caller, batch, cut_off).await?, true),
    };
    if is_even_contest {
        gateway.top_hit_counts.note(&answer);
    }
    Ok(Searched { answer, ids, view: ViewFacts { is_stale, era } })
}

/// With no witness on another machine, a view may be of any age, unless it was read after the batch
/// came. Says whether it was.
async fn renew_view_if_unwitnessed(gateway: &Gateway, cut_off: Instant) -> bool {
    if gateway.directory_cache.read().clock_marks.has_witness_elsewhere {
        return false;
    }
    let patience = (cut_off.saturating_duration_since(Instant::now()) / 3).min(READ_TIMEOUT);
    gateway.directory_reads.renew_view(patience).await
}

fn usual_answer_bytes(batch: &Batch, ids: &[String]) -> usize {
    let hits = batch.packed.len() * usize::from(batch.params.options.k);
    let id_bytes: usize = ids.iter().map(String::len).sum();
    let coverage = batch.roster.len() * USUAL_LAB_BYTES + RetiredLists::usual_bytes(&batch.roster);
    hits * USUAL_HIT_BYTES + id_bytes + coverage
}

/// Asks the labs while a witness confirms that the view is fresh. If none does, the view counts as
/// stale, which is returned too, and the labs are asked again to vouch for their pins.
async fn ask_with_witness(
    gateway: &Arc<Gateway>,
    caller: &Caller,
    batch: Batch,
    marks: Arc<ClockMarks>,
    cut_off: Instant,
) -> Result<(Answer, bool), Problem> {
    let (confirmation, give_up) = gateway.driver.handle(|waiters, now| {
        let patience = (cut_off.saturating_duration_since(now) / 2).min(WITNESS_TIMEOUT);
        (waiters.confirm(marks, now), now + patience)
    });
    let answer = ask_labs(gateway, caller, batch.clone(), cut_off).await?;
    match tokio::time::timeout_at(give_up.into(), confirmation).await {
        Ok(Ok(())) => Ok((answer, false)),
        _ if batch.params.require_lease => Ok((answer, true)),
        _ => Ok((ask_labs(gateway, caller, batch.requiring_lease(), cut_off).await?, true)),
    }
}

/// Labs that are missing because their pins have just changed are asked again, while there is time.
async fn ask_labs(
    gateway: &Arc<Gateway>,
    caller: &Caller,
    mut batch: Batch,
    cut_off: Instant,
) -> Result<Answer, Problem> {
    batch.expects_next_try =
        batch.params.require_lease && gateway.directory_cache.read().is_outpaced();
    let mut answer = ask_once(gateway, caller, batch.clone(), cut_off).await?;
    for pause in PAUSES_BETWEEN_TRIES {
        if answer.missing.is_empty() || cut_off < Instant::now() + pause {
            break;
        }
        let is_settling = |lab| gateway.directory_cache.read().is_settling(lab);
        let Some(next_try) = batch.next_try(&answer, is_settling) else { break };
        batch = next_try;
        tokio::time::sleep(pause).await;
        let Ok(next) = ask_once(gateway, caller, batch.clone(), cut_off).await else { break };
        answer.add_next_try(next, &batch.params.options);
    }
    Ok(answer)
}

async fn ask_once(
    gateway: &Arc<Gateway>,
    caller: &Caller,
    batch: Batch,
    cut_off: Instant,
) -> Result<Answer, Problem> {
    let admit = || gateway.shares.admit_costly(&caller.researcher, &batch, &caller.taken_back);
    let room = batch.params.is_costly().then(admit).transpose()?;
    let (id, answer) = gateway.driver.handle(|waiters, now| waiters.submit(batch, cut_off, now));
    let answer =
        async { answer.await.map_err(|_| Problem::unavailable("the gateway is stopping")) };
    let answer = match room {
        Some(room) => CancelOnDrop::new(gateway, id, room).wait(answer).await?,
        None => answer.await?,
    };
    lease_refresh::follow_up(gateway, &answer);
    Ok(answer)
}
