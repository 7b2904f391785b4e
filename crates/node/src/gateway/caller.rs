//! What all of a researcher's requests share: the token, and memory from the body to the answer.

use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use api::{Problem, Refusal, SearchRequest};
use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use net::http::{Arrival, Disconnect, Expiry, MemoryGuard, Outlet};
use search::Priority;
use tokio_util::sync::CancellationToken;

use super::answer_room::{AnswerLimit, AnswerRoom, ReplyRoom};
use super::batch_counts::AnswerFacts;
use super::deadline::{BatchSize, Deadline, in_time, refuse_without_timer, too_late};
use super::fair_share::Claim;
use super::gzip::{self, Gzip, PackedLater};
use super::resource_shares::{self, out_of_memory};
use super::{Gateway, freshness, request_body};

const CHECK_TOKEN_EVERY: Duration = Duration::from_millis(500);
/// An answer is not cut for its memory within this time, which no deadline exceeds.
const TIME_TO_READ: Duration = Duration::from_millis(api::MAX_DEADLINE_MS);
static TOO_LATE_RESPONSE: LazyLock<Response<String>> = LazyLock::new(|| too_late().to_http());

/// Who sent a request, and what it holds.
pub(super) struct Caller {
    pub researcher: Arc<str>,
    pub arrival: Instant,
    outlet: Outlet,
    gzip: Gzip,
    is_packed_later: bool,
    /// As a header says.
    deadline_ms: Option<i64>,
    /// Only a batch has a deadline.
    is_batch: bool,
    /// That of its batch, once it has been admitted.
    pub priority: Priority,
    /// Once its batch has been searched.
    pub facts: Option<AnswerFacts>,
    /// Likewise.
    pub size: BatchSize,
    /// No path led to any lab that was asked for its batch.
    pub is_cut_off: bool,
    pub memory: Claim,
    /// Until its answer has been made.
    pub replies: Option<ReplyRoom>,
    /// Cancelled when one of the request's claims goes to another researcher.
    pub taken_back: CancellationToken,
    disconnect: CancellationToken,
}

/// Runs `answer` for as long as the token is good and the request keeps its claims.
pub(super) async fn serve<Answering: Future<Output = Result<Response, Problem>>>(
    gateway: &Gateway,
    request: Request,
    answer: impl FnOnce(Caller, Body) -> Answering,
) -> Result<Response, Problem> {
    let (mut head, body) = request.into_parts();
    let Arrival(arrival) = head.extensions.remove().expect("the server notes every arrival");
    let outlet = head.extensions.remove().expect("the server measures every connection");
    let Disconnect(disconnect) = head.extensions.remove().expect("the server can close it");
    let researcher = authenticate(gateway, &head.headers)?;
    let taken_back = CancellationToken::new();
    let caller = Caller {
        memory: gateway.shares.memory.claim(&researcher, &taken_back),
        taken_back: taken_back.clone(),
        researcher,
        arrival,
        outlet,
        gzip: Gzip::of(&head.headers)?,
        is_packed_later: head.extensions.remove::<PackedLater>().is_some(),
        deadline_ms: head
            .headers
            .get(api::DEADLINE_MS)
            .and_then(|it| it.to_str().ok()?.parse().ok()),
        is_batch: false,
        replies: None,
        priority: Priority::default(),
        facts: None,
        size: BatchSize::default(),
        is_cut_off: false,
        disconnect,
    };
    let check_token = || authenticate(gateway, &head.headers).map(drop);
    let answering = taken_back.run_until_cancelled(answer(caller, body));
    let response =
        while_allowed(check_token, answering).await?.ok_or_else(resource_shares::taken_back)??;
    freshness::refuse_if_waking(&gateway.directory_cache.read())?;
    // The read that ended the waking may have come just now.
    check_token().map(|()| response)
}

/// A body may take a minute to come, and so may a search. The last check follows the work, since the
/// batch's own read of the directory may be the first to show a revocation.
async fn while_allowed<T>(
    check: impl Fn() -> Result<(), Problem>,
    work: impl Future<Output = T>,
) -> Result<T, Problem> {
    let mut work = pin!(work);
    loop {
        let outcome = tokio::time::timeout(CHECK_TOKEN_EVERY, &mut work).await;
        check()?;
        if let Ok(done) = outcome {
            return Ok(done);
        }
    }
}

impl Caller {
    pub fn deadline(&self, length: Duration) -> Deadline {
        Deadline { arrival: self.arrival, length, outlet: self.outlet }
    }

    /// Until when a batch that has not been parsed may wait for that. One that names no deadline,
    /// and is past the usual one, may still have a longer one.
    pub fn last_wait(&self, deadline_ms: Option<i64>) -> Option<Instant> {
        let length = SearchRequest { deadline_ms, ..SearchRequest::default() }.deadline();
        Some(self.deadline(length).last_wait())
            .filter(|it| deadline_ms.is_some() || Instant::now() < *it)
    }

    pub fn answer_limit(&self, deadline: Deadline) -> AnswerLimit {
        AnswerLimit { deadline, size: self.size, is_gzip: self.gzip.is_accepted }
    }

    pub fn accepts_gzip(&self) -> bool {
        self.gzip.is_accepted
    }

    /// Refuses a batch before it is read, if the gateway or the mesh is too full for it. Otherwise
    /// gives the body back.
    pub async fn admit(&mut self, gateway: &Gateway, body: Body) -> Result<Body, Problem> {
        let bytes = body.size_hint().lower().try_into().unwrap_or(usize::MAX);
        let admit = |()| gateway.driver.handle(|waiters, now| waiters.admit(&self.researcher, now));
        match gateway.shares.turns.refuse_if_full(&self.researcher, bytes).and_then(admit) {
            Ok(priority) => (self.priority, self.is_batch) = (priority, true),
            Err(refusal) => return request_body::discard(body).await.and(Err(refusal)),
        }
        Ok(body)
    }

    /// Receives the body, and parses it in the researcher's turn.
    pub async fn read<T>(
        &mut self,
        gateway: &Gateway,
        body: Body,
        parse: impl FnOnce(&[u8]) -> Result<T, Problem>,
    ) -> Result<T, Problem> {
        let bytes = request_body::receive(body, &mut self.memory).await?;
        let inflated = self.gzip.inflated_length(&bytes)?;
        if let Some(length) = inflated {
            request_body::check_length(length)?;
            request_body::claim(&mut self.memory, bytes.capacity() + length)?;
        }
        let work = bytes.len().max(inflated.unwrap_or(0));
        let parse = || parse(&gzip::inflate(&bytes, inflated)?);
        let deadline_ms = || self.deadline_ms.or_else(|| request_body::peek_deadline_ms(&bytes));
        let last_wait = self.is_batch.then(|| self.last_wait(deadline_ms())).flatten();
        gateway.shares.turns.parse(&self.researcher, work, last_wait, parse).await
    }

    /// Makes an answer in the researcher's turn, and then does as [`Caller::reply_by`]. That takes as
    /// long as parsing a body of `work` bytes.
    pub async fn write_by(
        mut self,
        gateway: &Gateway,
        deadline: Deadline,
        work: usize,
        write: impl FnOnce(&mut AnswerRoom) -> Result<Vec<u8>, Problem>,
    ) -> Result<Response, Problem> {
        let researcher = self.researcher.clone();
        let write = move || {
            let json = write(&mut self.answer_room(deadline))?;
            self.reply_by(deadline, json)
        };
        in_time(deadline, gateway.shares.turns.go_on(&researcher, work, write)).await
    }

    pub fn answer_room(&mut self, deadline: Deadline) -> AnswerRoom<'_> {
        AnswerRoom::new(self.answer_limit(deadline), &mut self.memory)
    }

    /// Claims so many more bytes, for an answer without a deadline.
    pub fn claim_more(&mut self, bytes: usize) -> Result<(), Problem> {
        self.memory.resize(self.memory.amount() + bytes).map_err(out_of_memory)
    }

    /// A response that is written before the deadline, or else replaced by a refusal.
    pub fn reply_by(self, deadline: Deadline, json: Vec<u8>) -> Result<Response, Problem> {
        let (body, is_gzip) = self.encode(json);
        let bytes = match self.is_packed_later {
            true => self.answer_limit(deadline).share_of_bundle(&body),
            false => body.len(),
        };
        let last_start = deadline.check_answer(self.size, bytes)?;
        refuse_without_timer()?;
        let mut response = self.respond(body, is_gzip)?;
        let (refusal, witnesses) = (&*TOO_LATE_RESPONSE, Vec::new());
        response.extensions_mut().insert(Expiry { at: last_start, refusal, witnesses });
        Ok(response)
    }

    /// A response that counts against the researcher's memory until it has been read.
    pub fn reply(self, json: Vec<u8>) -> Result<Response, Problem> {
        let (body, is_gzip) = self.encode(json);
        self.respond(body, is_gzip)
    }

    /// The answer as it is sent, and whether that is in gzip.
    fn encode(&self, json: Vec<u8>) -> (Vec<u8>, bool) {
        let is_gzip =
            self.gzip.is_accepted && !self.is_packed_later && json.len() > gzip::SMALL_ANSWER_BYTES;
        (if is_gzip { gzip::pack(&json) } else { json }, is_gzip)
    }

    fn respond(mut self, body: Vec<u8>, is_gzip: bool) -> Result<Response, Problem> {
        self.memory.resize(body.capacity()).map_err(out_of_memory)?;
        // Once an answer has been begun, only closing its connection frees it.
        self.memory.pin(Instant::now() + TIME_TO_READ, &self.disconnect).map_err(out_of_memory)?;
        let guard = Extension(MemoryGuard(Arc::new(self.memory)));
        let coding = is_gzip.then_some([(header::CONTENT_ENCODING, "gzip")]);
        let cut_off = self.is_cut_off.then_some([(api::CUT_OFF, "true")]);
        let facts = self.facts.map(Extension);
        Ok(([(header::CONTENT_TYPE, "application/json")], coding, cut_off, guard, facts, body)
            .into_response())
    }
}

/// The researcher whose token the request bears.
pub(super) fn authenticate(gateway: &Gateway, headers: &HeaderMap) -> Result<Arc<str>, Problem> {
    let token = net::http::bearer_token(headers)
        .ok_or_else(|| Problem::unauthorized("send the header `Authorization: Bearer TOKEN`"))?;
    if gateway.revocations.has_missed_removals() {
        return Err(Problem::unavailable(
            "this gateway has missed some revocations, and serves nobody until it hears the \
             directory; use another gateway",
        )
        .because(Refusal::Directory));
    }
    let directory_cache = gateway.directory_cache.read();
    if !directory_cache.freshness.is_ready() {
        return Err(Problem::unavailable(
            "this gateway has not yet heard from the directory; try again, or use another gateway",
        )
        .because(Refusal::Directory));
    }
    if let Some(researcher) = directory_cache.researcher(token) {
        return Ok(researcher);
    }
    let hash = directory::token_hash(token);
    let may_be_new = directory_cache.may_lack_token(&hash);
    // Revocations are enforced under their own lock and then this one.
    drop(directory_cache);
    Err(match may_be_new && !gateway.revocations.has_token(hash) {
        true => Problem {
            stale_members: true,
            ..Problem::unauthorized(
                "this is not a researcher's token, as far as this gateway knows without the \
                 directory; if the token is new, use another gateway",
            )
        },
        false => Problem::unauthorized(
            "this is not a researcher's token, or it has ended; ask the mesh's administrator",
        ),
    })
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::super::fair_share::FairShare;
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_token_that_is_revoked_during_a_search_gets_no_answer_however_short_that_is() {
        for length in [Duration::ZERO, Duration::from_secs(60)] {
            let (is_revoked, began) = (Cell::new(false), tokio::time::Instant::now());
            let check =
                || if is_revoked.get() { Err(Problem::unauthorized("revoked")) } else { Ok(()) };
            let search = async {
                is_revoked.set(true);
                tokio::time::sleep(length).await
            };
            assert!(while_allowed(check, search).await.is_err());
            assert!(began.elapsed() < 2 * CHECK_TOKEN_EVERY);
        }
    }

    fn caller(outlet: Outlet) -> Caller {
        let (researcher, taken_back) = (Arc::from("ada"), CancellationToken::new());
        Caller {
            memory: FairShare::new(1 << 24, 1 << 24).claim(&researcher, &taken_back),
            researcher,
            arrival: Instant::now(),
            outlet,
            is_packed_later: false,
            deadline_ms: None,
            is_batch: true,
            replies: None,
            gzip: Gzip::default(),
            priority: Priority::default(),
            facts: None,
            size: BatchSize::default(),
            is_cut_off: false,
            taken_back,
            disconnect: CancellationToken::new(),
        }
    }

    #[test]
    fn a_bundled_answer_stays_plain_and_is_judged_as_it_will_be_sent() {
        let reply = |is_accepted| {
            let mut caller = caller(Outlet { room: 300_000, ..Outlet::default() });
            (caller.gzip.is_accepted, caller.is_packed_later) = (is_accepted, true);
            caller.size.items = 200;
            let deadline = caller.deadline(Duration::from_secs(3600));
            caller.reply_by(deadline, vec![b' '; 2_000_000])
        };
        assert_eq!(reply(true).unwrap().body().size_hint().exact(), Some(2_000_000));
        assert!(reply(false).unwrap_err().fits.is_some());
    }

    #[test]
    fn an_answer_is_not_begun_after_its_deadline_less_its_way() {
        let (length, round_trip) = (Duration::from_secs(3600), Duration::from_secs(2));
        let caller = caller(Outlet { room: 300_000, round_trip, ..Outlet::default() });
        let arrival = caller.arrival;
        let deadline = caller.deadline(length);
        let response = caller.reply_by(deadline, vec![b' '; 1 << 20]).unwrap();
        let expiry = response.extensions().get::<Expiry>().unwrap();
        assert!(expiry.at < arrival + length - round_trip);
    }
}
