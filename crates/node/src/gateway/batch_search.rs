//! The one search behind every endpoint: a prepared batch goes in, and the labs' answer comes out.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use api::{Problem, SearchRequest};
use futures::future::maybe_done;
use search::{Answer, Batch, BatchParams, PackedBatch, Selection, Work};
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
/// A batch waits for the directory no longer than this, nor for more than half its time.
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
    selection::check(gateway, &selection, deadline.arrival, cut_off).await?;
    selection::catch_up(gateway, &selection, deadline.arrival, cut_off).await;
    let patience = (cut_off.saturating_duration_since(Instant::now()) / 2).min(READ_TIMEOUT);
    let renewal = gateway.directory_reads.renewal(patience);

    let (researcher, priority, id) = (caller.researcher.clone(), caller.priority, rand::random());
    let route = |require_lease| {
        let directory_cache = gateway.directory_cache.read();
        let params = BatchParams {
            options: options.clone(),
            researcher: (*researcher).into(),
            groups: directory_cache.groups_of(&researcher),
            batch: id,
            require_lease,
            excuses_nothing: require_lease,
            priority,
            work: work.clone(),
            ..BatchParams::default()
        };
        directory_cache.view.route(params, packed.clone(), &selection)
    };
    let batch = route(renewal.is_none());
    caller.memory.resize(usual_answer_bytes(&batch, &ids)).map_err(out_of_memory)?;
    let (answer, view) = match renewal {
        Some(renewal) => ask_beside_read(gateway, caller, batch, renewal, route, cut_off).await?,
        None => ask_anew(gateway, caller, batch, cut_off).await?,
    };
    // A researcher who narrows a search also chooses which lab wins it.
    if selection == Selection::default() {
        gateway.top_hit_counts.note(&answer);
    }
    Ok(Searched { answer, ids, view })
}

fn usual_answer_bytes(batch: &Batch, ids: &[String]) -> usize {
    let hits = batch.packed.len() * usize::from(batch.params.options.k);
    let id_bytes: usize = ids.iter().map(String::len).sum();
    let coverage = batch.roster.len() * USUAL_LAB_BYTES + RetiredLists::usual_bytes(&batch.roster);
    hits * USUAL_HIT_BYTES + id_bytes + coverage
}

/// Asks the labs while the directory is read, and then those that the read shows to have changed.
/// If the read fails, every lab must vouch for its pin.
async fn ask_beside_read(
    gateway: &Arc<Gateway>,
    caller: &Caller,
    batch: Batch,
    renewal: impl Future<Output = bool>,
    route: impl Fn(bool) -> Batch,
    cut_off: Instant,
) -> Result<(Answer, ViewFacts), Problem> {
    let mut first = pin!(maybe_done(ask_labs(gateway, caller, batch.clone(), cut_off)));
    let mut renewal = pin!(renewal);
    let is_renewed = tokio::select! {
        is_renewed = &mut renewal => is_renewed,
        () = &mut first => renewal.await,
    };
    let newer = route(!is_renewed);
    if let Some((news, changed)) = newer.clone().news_since(&batch) {
        let ((), news) = tokio::join!(&mut first, ask_labs(gateway, caller, news, cut_off));
        let answer = first.as_mut().take_output().expect("it has been awaited")?;
        if let Some(answer) = answer.with_news(news?, &changed, &batch.params.options) {
            return Ok((answer, ViewFacts { is_stale: false, era: batch.params.era }));
        }
    }
    ask_anew(gateway, caller, newer, cut_off).await
}

async fn ask_anew(
    gateway: &Arc<Gateway>,
    caller: &Caller,
    batch: Batch,
    cut_off: Instant,
) -> Result<(Answer, ViewFacts), Problem> {
    let view = ViewFacts { is_stale: batch.params.require_lease, era: batch.params.era };
    Ok((ask_labs(gateway, caller, batch, cut_off).await?, view))
}

/// Labs that are missing because their pins have just changed are asked again, while there is time.
async fn ask_labs(
    gateway: &Arc<Gateway>,
    caller: &Caller,
    mut batch: Batch,
    cut_off: Instant,
) -> Result<Answer, Problem> {
    batch.expects_next_try =
        batch.params.excuses_nothing && gateway.directory_cache.read().is_outpaced();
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
