//! The registrar's login service, which gives a researcher an ordinary token on the word of an OpenID
//! Connect provider. No other node knows of the provider, so no search depends on it.
//!
//! The service runs the device flow itself. So the client's secret stays here, and an ID token is taken
//! only from the provider's own reply: nobody can hand in one that was meant for something else.

mod attempts;
mod granting;
mod id_token;
#[cfg(test)]
mod model_tests;
mod provider;
mod settings;
mod signatures;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use api::Problem;
use axum::extract::rejection::JsonRejection;
use axum::extract::{ConnectInfo, DefaultBodyLimit, State};
use axum::http::header::CACHE_CONTROL;
use axum::response::IntoResponse;
use axum::routing::post;
use axum::{Json, Router};
use client::login::{BEGIN_PATH, Challenge, Grant, POLL_PATH, Poll, Progress};
use directory::DirectoryClient;
use net::Endpoint;
use tokio::sync::Mutex;

use self::attempts::Attempts;
use self::granting::Granted;
use self::provider::{Answer, Endpoints, Person, Provider, Tokens, code_has_expired};
use self::settings::{FILE as SETTINGS_FILE, LoginSettings};
use crate::{ActLog, AdminFolder, Token};

/// In seconds. RFC 8628 has this both for the usual wait, and for what `slow_down` adds to it.
const POLL_STEP: u32 = 5;
/// Each login leaves records that every gateway keeps for good.
const MOST_LOGINS_A_DAY: u32 = 20;

struct LoginService {
    folder: AdminFolder,
    settings: LoginSettings,
    directory: DirectoryClient,
    authority: String,
    attempts: Attempts<Mutex<Attempt>>,
    /// By name: when a day began, and the logins since. One token is granted at a time, so that no
    /// name is given twice.
    granting: Mutex<HashMap<String, (Instant, u32)>>,
}

struct Attempt {
    endpoints: Endpoints,
    stage: Stage,
    /// In seconds.
    interval: u32,
    last_step: Instant,
}

/// A code can be used only once, so what it gave is kept while the provider or the directory fails.
enum Stage {
    Code(String),
    Answered(Tokens),
    Identified(Person),
    Over,
}

/// Starts the service, if the folder has its settings. It asks nothing of the provider yet.
pub(crate) async fn start(
    folder: AdminFolder,
    endpoint: &Endpoint,
    directory: DirectoryClient,
) -> anyhow::Result<()> {
    let Some(settings) = LoginSettings::read(&folder.path)? else { return Ok(()) };
    let (address, tls) = (&settings.listen, settings.tls.clone());
    let listener =
        (crate::https::listen(address, endpoint, tls, "`certificate` and `key` under [tls]"))
            .await
            .with_context(|| format!("cannot offer logins as {SETTINGS_FILE} says"))?;
    tracing::info!(url = listener.url(), issuer = settings.provider.issuer, "logins are offered");
    let authority = folder.authority()?.certificate_pem().to_owned();
    let (attempts, granting) = (Attempts::new(), Mutex::default());
    let service = LoginService { folder, settings, directory, authority, attempts, granting };
    let router = Router::new()
        .route(BEGIN_PATH, post(begin))
        .route(POLL_PATH, post(poll))
        .fallback(async || Problem::not_found("give this address to `spectramesh login`"))
        .layer(DefaultBodyLimit::max(1024))
        .with_state(Arc::new(service));
    tokio::spawn(listener.serve(router));
    Ok(())
}

async fn begin(
    State(own): State<Arc<LoginService>>,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
) -> Result<impl IntoResponse, Problem> {
    let (ticket, provider) = (Token::generate(), Provider(&own.settings.provider));
    own.attempts.reserve(ticket.hash, from.ip())?;
    let endpoints = provider.discover().await.inspect_err(log)?;
    let code = provider.ask_for_code(&endpoints).await.inspect_err(log)?;
    let (stage, interval) =
        (Stage::Code(code.device_code), code.interval.unwrap_or(POLL_STEP).max(1));
    let attempt = Attempt { endpoints, stage, interval, last_step: Instant::now() };
    own.attempts.fill(ticket.hash, attempt.into(), Duration::from_secs(code.expires_in.into()));
    Ok(uncached(Challenge {
        ticket: ticket.secret,
        user_code: code.user_code,
        verification_uri: code.verification_uri,
        verification_uri_complete: code.verification_uri_complete,
        interval,
    }))
}

async fn poll(
    State(own): State<Arc<LoginService>>,
    poll: Result<Json<Poll>, JsonRejection>,
) -> Result<impl IntoResponse, Problem> {
    let poll = poll.map_err(|_| Problem::bad_request("send JSON with the login's `ticket`"))?;
    let ticket = directory::token_hash(&poll.ticket);
    let attempt = own.attempts.get(ticket).ok_or_else(code_has_expired)?;
    // A caller who hangs up must not leave a grant half made.
    let step = tokio::spawn(async move {
        let busy = |_| Problem::too_many_requests("ask for a login's token once at a time");
        let attempt = &mut *attempt.try_lock().map_err(busy)?;
        if attempt.last_step.elapsed().as_secs() < attempt.interval.into() {
            return Ok(Progress::Pending { interval: attempt.interval });
        }
        let outcome = own.advance(attempt).await.inspect_err(log);
        attempt.last_step = Instant::now();
        let goes_on = |progress: &_| matches!(progress, Progress::Pending { .. });
        if !outcome.as_ref().map_or_else(Problem::is_transient, goes_on) {
            attempt.stage = Stage::Over;
            own.attempts.end(ticket);
        }
        outcome
    });
    step.await.map_err(|_| Problem::unavailable("the registrar is stopping"))?.map(uncached)
}

fn uncached(body: impl serde::Serialize) -> impl IntoResponse {
    ([(CACHE_CONTROL, "no-store")], Json(body))
}

fn log(problem: &Problem) {
    tracing::warn!(reason = problem.detail, "a login failed");
}

impl LoginService {
    async fn advance(&self, attempt: &mut Attempt) -> Result<Progress, Problem> {
        let (provider, at) = (Provider(&self.settings.provider), &attempt.endpoints);
        loop {
            attempt.stage = match &attempt.stage {
                Stage::Code(code) => match provider.poll(at, code).await? {
                    Answer::Given(tokens) => Stage::Answered(tokens),
                    Answer::Pending => break,
                    Answer::SlowDown => {
                        attempt.interval = attempt.interval.saturating_add(POLL_STEP);
                        break;
                    }
                },
                Stage::Answered(tokens) => {
                    let is_listed = |person: &_| self.folder.is_listed(person);
                    let person = provider.identify(at, tokens, &self.settings, is_listed).await?;
                    Stage::Identified(person)
                }
                Stage::Identified(person) => {
                    return self.grant(person).await.map(Progress::Granted);
                }
                Stage::Over => return Err(code_has_expired()),
            };
        }
        Ok(Progress::Pending { interval: attempt.interval })
    }

    async fn grant(&self, person: &Person) -> Result<Grant, Problem> {
        let mut counts = self.granting.lock().await;
        counts.retain(|_, (since, _)| since.elapsed() < Duration::from_hours(24));
        let count = |name: &str| {
            let (_, logins) = counts.entry(name.to_owned()).or_insert((Instant::now(), 0));
            *logins = logins.saturating_add(1);
            (*logins <= MOST_LOGINS_A_DAY).then_some(()).ok_or_else(|| {
                Problem::forbidden(format!("{name} has had {MOST_LOGINS_A_DAY} logins in a day"))
            })
        };
        let granted = self.folder.grant(person, &self.settings, &self.directory, count).await;
        let Granted { name, token, expires } = granted.map_err(|error| {
            error.downcast().unwrap_or_else(|error| {
                tracing::error!(error = format!("{error:#}"), "cannot grant a token");
                Problem::unavailable(
                    "the mesh cannot record a login just now; if that lasts, tell its administrator",
                )
            })
        })?;
        tracing::info!(name, subject = person.subject, address = person.address, "granted a token");
        ActLog::in_folder(&self.folder.path).note_by_registrar(["login", &name], Vec::new());
        Ok(Grant {
            name,
            token: token.secret,
            expires: expires.cast_signed(),
            gateways: self.settings.gateways.clone(),
            authority: self.authority.clone(),
        })
    }
}
