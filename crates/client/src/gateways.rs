//! Searching through any of a mesh's gateways.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use api::{
    Coverage, LookupAnswer, LookupRequest, QuerySpectrum, SearchAnswer, SearchRequest,
    SequencesAnswer, SequencesRequest,
};
use reqwest::header::{CONTENT_ENCODING, CONTENT_TYPE};

use crate::failover::{Failover, send};
use crate::retries::{Attempt, AttemptError};
use crate::run::{Body, Request};
use crate::{Batch, Credentials, Error};

/// The latest list that was fetched of each lab, with its version.
pub(crate) type FetchedLists = Mutex<HashMap<String, (String, Arc<[u32]>)>>;

/// A researcher's connection to the mesh. Clones share their connections.
#[derive(Clone)]
pub struct Gateways {
    pub(crate) failover: Arc<Failover>,
    pool: Arc<Mutex<reqwest::Client>>,
    pub(crate) fetched_lists: Arc<FetchedLists>,
}

impl Gateways {
    pub fn new(credentials: Credentials) -> Result<Self, Error> {
        let failover = Arc::new(Failover::new(credentials)?);
        let pool = Arc::new(Mutex::new(failover.http.clone()));
        Ok(Self { failover, pool, fetched_lists: Arc::default() })
    }

    /// A proxy may have lost all the open connections in silence. So they are given up when one
    /// request has run out of time twice.
    pub(crate) fn http(&self, attempt: &Attempt) -> Result<reqwest::Client, AttemptError> {
        let mut pool = self.pool.lock().expect("making a pool does not panic");
        if attempt.timeouts >= 2 {
            *pool = self.failover.credentials.http_client().map_err(AttemptError::Final)?;
        }
        Ok(pool.clone())
    }

    pub(crate) fn tell(&self, why_again: &str) {
        (self.failover.credentials.on_retry)(why_again);
    }

    /// Searches one batch. The answer may be partial: see its coverage.
    ///
    /// An answer that comes after the deadline, by this machine's clock, is dropped, and the batch
    /// is sent again. If the answer is too long, the batch goes in parts, which must get one coverage.
    pub async fn search(&self, request: &SearchRequest) -> Result<SearchAnswer, Error> {
        let refusal = match self.search_at_once(request).await {
            Err(Error::Rejected(problem)) if problem.fits.is_some() => problem,
            outcome => return outcome,
        };
        let Some(size) = refusal.smaller_batch(request.spectra.len()) else {
            return Err(refusal.into());
        };
        let (mut whole, mut nameless) = (None::<SearchAnswer>, BTreeSet::new());
        for spectra in request.spectra.chunks(size) {
            let part = SearchRequest { spectra: spectra.to_vec(), ..request.clone() };
            let mut part = Box::pin(self.search(&part)).await?;
            nameless.append(&mut part.coverage.nameless);
            match &mut whole {
                None => whole = Some(part),
                Some(whole) if whole.coverage == part.coverage => {
                    whole.results.extend(part.results);
                    whole.contacts.extend(part.contacts);
                    api::add_contexts(&mut whole.deposits, part.deposits);
                }
                Some(_) => {
                    let last =
                        format!("the parts of a batch covered different deposits: {refusal}");
                    return Err(Error::GaveUp { waited: request.deadline(), last });
                }
            }
        }
        let mut whole = whole.expect("a batch that can be split has spectra");
        whole.coverage.nameless = nameless;
        Ok(whole)
    }

    async fn search_at_once(&self, request: &SearchRequest) -> Result<SearchAnswer, Error> {
        let mut options = request.clone();
        let batch = Batch { spectra: std::mem::take(&mut options.spectra), ..Batch::default() };
        let (batch, options) = (&Arc::new(batch), &options);
        let attempt = self.failover.call(|attempt| async move {
            let request = Request { attempt, batch: batch.clone(), options: options.clone() };
            self.post_search(&request, request.body()).await
        });
        attempt.await
    }

    pub(crate) async fn post_search(
        &self,
        request: &Request,
        body: Body,
    ) -> Result<SearchAnswer, AttemptError> {
        let mut post = (self.http(&request.attempt)?.post(request.url()))
            .header(CONTENT_TYPE, "application/json")
            .timeout(request.timeout());
        if body.is_gzip {
            let deadline_ms = request.options.deadline().as_millis().to_string();
            post = post.header(CONTENT_ENCODING, "gzip").header(api::DEADLINE_MS, deadline_ms);
        }
        if request.is_named_only() {
            post = post.header(api::NAMED_ONLY, "true");
        }
        let reply = send(post.body(body.bytes)).await?;
        let answer = request.answer_in(&reply)?;
        request.attempt.check_reach(&answer.coverage, reply.is_cut_off).map(|()| answer)
    }

    /// The members, and the deposits that they have retired. It costs no budget, because no lab is
    /// asked about a spectrum without peaks.
    pub async fn current_coverage(&self, deadline_ms: Option<i64>) -> Result<Coverage, Error> {
        let spectra = vec![QuerySpectrum { precursor_mz: 500.0, ..QuerySpectrum::default() }];
        let request = SearchRequest { spectra, deadline_ms, ..SearchRequest::default() };
        Ok(self.search(&request).await?.coverage)
    }

    /// Asks which labs hold a peptide. Coverage and the deadline are as for a search.
    pub async fn lookup(&self, request: &LookupRequest) -> Result<LookupAnswer, Error> {
        let deadline = request.deadline()?;
        let attempt = self.failover.call(|attempt| async move {
            let deadline_ms = attempt.shortened_ms(deadline).or(request.deadline_ms);
            let get = (self.http(&attempt)?.get(format!("{}/v1/peptides", attempt.url)))
                .query(&LookupRequest { deadline_ms, ..request.clone() })
                .timeout(attempt.timeout(deadline));
            let reply = send(get).await?;
            let answer: LookupAnswer = reply.read_by(&attempt.url, deadline)?;
            attempt.check_reach(&answer.coverage, reply.is_cut_off).map(|()| answer)
        });
        attempt.await
    }

    /// Asks which labs hold any form of one batch of sequences.
    pub async fn lookup_sequences(
        &self,
        request: &SequencesRequest,
    ) -> Result<SequencesAnswer, Error> {
        let deadline = request.options()?.deadline();
        let attempt = self.failover.call(|attempt| async move {
            let deadline_ms = attempt.shortened_ms(deadline).or(request.deadline_ms);
            let post = (self.http(&attempt)?.post(format!("{}/v1/peptides", attempt.url)))
                .header(CONTENT_TYPE, "application/json")
                .body(to_json(&SequencesRequest { deadline_ms, ..request.clone() }))
                .timeout(attempt.timeout(deadline));
            let reply = send(post).await?;
            let answer: SequencesAnswer = reply.read_by(&attempt.url, deadline)?;
            if answer.results.len() != request.sequences.len() {
                let reason = "it did not return one result for each sequence".to_owned();
                return Err(AttemptError::Unintelligible(reason));
            }
            attempt.check_reach(&answer.coverage, reply.is_cut_off).map(|()| answer)
        });
        attempt.await
    }

    /// For a request that has no deadline.
    pub(crate) async fn post<T: serde::de::DeserializeOwned>(
        &self,
        endpoint: &str,
        request: &impl serde::Serialize,
        timeout: Duration,
    ) -> Result<T, Error> {
        let body = &to_json(request);
        let attempt = self.failover.call(|attempt| async move {
            let post = self.http(&attempt)?.post(format!("{}/v1/{endpoint}", attempt.url));
            let post = post.header(CONTENT_TYPE, "application/json").body(body.clone());
            send(post.timeout(timeout)).await?.read(&attempt.url)
        });
        attempt.await
    }
}

fn to_json(request: &impl serde::Serialize) -> Vec<u8> {
    serde_json::to_vec(request).expect("a request is valid JSON")
}
