//! The registrar as the provider's client, in the device flow of RFC 8628.
//!
//! Nothing is cached, so the provider may change its keys at any time. Logins are rare enough.

use std::time::Duration;

use api::Problem;
use axum::http::StatusCode;
use directory::Owner;
use reqwest::{Method, RequestBuilder};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use url::form_urlencoded::{Serializer, byte_serialize};

use super::id_token::{self, Claims};
use super::settings::{LoginSettings, ProviderSettings, check_address};

const PATIENCE: Duration = Duration::from_secs(10);
const DEVICE_GRANT: &str = "urn:ietf:params:oauth:grant-type:device_code";

/// From OpenID Connect Discovery 1.0.
#[derive(Deserialize)]
pub(super) struct Endpoints {
    issuer: String,
    device_authorization_endpoint: Option<String>,
    token_endpoint: String,
    jwks_uri: String,
    userinfo_endpoint: Option<String>,
    token_endpoint_auth_methods_supported: Option<Vec<String>>,
}

#[derive(Deserialize)]
pub(super) struct DeviceCode {
    pub device_code: String,
    pub user_code: String,
    #[serde(default)]
    pub verification_uri: String,
    /// The name of an early draft. Google has only this, and AD FS has both.
    verification_url: Option<String>,
    pub verification_uri_complete: Option<String>,
    pub expires_in: u32,
    pub interval: Option<u32>,
}

#[derive(Deserialize)]
pub(super) struct Tokens {
    id_token: Option<String>,
    access_token: String,
}

pub(super) enum Answer {
    Pending,
    SlowDown,
    Given(Tokens),
}

/// Somebody for whom the provider has vouched.
pub(super) struct Person {
    pub issuer: String,
    pub subject: String,
    /// In lower case.
    pub address: Option<String>,
    pub has_admitting_claim: bool,
    /// The provider has left that claim out, so they may have it after all.
    pub is_claim_left_out: bool,
}

impl Person {
    pub fn account(&self) -> [u8; 32] {
        Owner::account_of(&self.issuer, &self.subject)
    }

    /// Keycloak makes such a subject from the user name, if it does not import its users. Whoever gets
    /// a leaver's user name then has their subject too.
    pub fn may_share_subject(&self) -> bool {
        self.subject.strip_prefix("f:").is_some_and(|rest| rest.contains(':'))
    }
}

/// An error of OAuth.
#[derive(Deserialize)]
struct Objection {
    error: String,
    #[serde(default)]
    error_description: String,
}

pub(super) struct Provider<'a>(pub &'a ProviderSettings);

impl Provider<'_> {
    pub async fn discover(&self) -> Result<Endpoints, Problem> {
        let issuer = &self.0.issuer;
        let url = format!("{}/.well-known/openid-configuration", issuer.trim_end_matches('/'));
        let found: Endpoints = self.fetch(self.request(Method::GET, &url)?, "description").await?;
        if found.issuer != *issuer {
            return Err(faulty(format!("calls its issuer {}, and not {issuer}", found.issuer)));
        }
        Ok(found)
    }

    pub async fn ask_for_code(&self, at: &Endpoints) -> Result<DeviceCode, Problem> {
        let url = at.device_authorization_endpoint.as_ref();
        let url = url.ok_or_else(|| faulty("does not offer the device flow"))?;
        let others = self.0.scopes.iter().map(String::as_str).filter(|it| *it != "openid");
        let scope = Vec::from_iter(["openid"].into_iter().chain(others)).join(" ");
        let request = self.form(url, at, &[("scope", &scope)])?;
        let mut code: DeviceCode = self.fetch(request, "device code").await?;
        if code.verification_uri.is_empty() {
            let page = code.verification_url.take();
            code.verification_uri = page.ok_or_else(|| faulty("names no page for its code"))?;
        }
        for page in code.verification_uri_complete.iter().chain([&code.verification_uri]) {
            self.check(page)?;
        }
        Ok(code)
    }

    pub async fn poll(&self, at: &Endpoints, device_code: &str) -> Result<Answer, Problem> {
        let fields = [("grant_type", DEVICE_GRANT), ("device_code", device_code)];
        match self.call(self.form(&at.token_endpoint, at, &fields)?, "tokens").await? {
            Ok(tokens) => Ok(Answer::Given(tokens)),
            Err(objection) => match objection.error.as_str() {
                "authorization_pending" => Ok(Answer::Pending),
                "slow_down" => Ok(Answer::SlowDown),
                // The second is Entra ID's word.
                "access_denied" | "authorization_declined" => {
                    Err(Problem::forbidden("the login was denied at the provider"))
                }
                "expired_token" => Err(code_has_expired()),
                _ => Err(objection.into_problem("tokens")),
            },
        }
    }

    /// `is_listed` says whether somebody gets in without the admitting claim.
    pub async fn identify(
        &self,
        at: &Endpoints,
        tokens: &Tokens,
        settings: &LoginSettings,
        is_listed: impl FnOnce(&Person) -> bool,
    ) -> Result<Person, Problem> {
        let id_token = tokens.id_token.as_ref().ok_or_else(|| faulty("gave no ID token"))?;
        let keys = self.fetch(self.request(Method::GET, &at.jwks_uri)?, "keys").await?;
        let claims = id_token::check(id_token, &keys, self.0)
            .map_err(|why| faulty(format!("gave an ID token that is refused, since {why}")))?;
        let admits = |claims: &Claims| settings.admit.as_ref().is_some_and(|it| claims.meet(it));
        let mut person = Person {
            issuer: self.0.issuer.clone(),
            address: claims.address(self.0),
            has_admitting_claim: admits(&claims),
            is_claim_left_out: settings.admit.as_ref().is_some_and(|it| claims.leaves_out(it)),
            subject: claims.sub,
        };
        // Where it gives an access token, a provider need put no claim of a scope into the ID token.
        let lacks_a_claim = person.address.is_none()
            || settings.admit.is_some() && !person.has_admitting_claim && !is_listed(&person);
        if let Some(url) = at.userinfo_endpoint.as_ref().filter(|_| lacks_a_claim) {
            let request = self.request(Method::GET, url)?.bearer_auth(&tokens.access_token);
            let more: Claims = self.fetch(request, "UserInfo").await?;
            if more.sub != person.subject {
                return Err(faulty("gave the UserInfo of another subject than the ID token's"));
            }
            person.address = person.address.or(more.address(self.0));
            person.has_admitting_claim |= admits(&more);
        }
        Ok(person)
    }

    /// Only a provider on this machine may name addresses without HTTPS.
    fn check(&self, url: &str) -> Result<(), Problem> {
        let checked = check_address(url, !self.0.issuer.starts_with("https:"));
        checked.map(drop).map_err(|why| faulty(format!("names an unsafe address: {why}")))
    }

    fn request(&self, method: Method, url: &str) -> Result<RequestBuilder, Problem> {
        self.check(url)?;
        client::request_to(method, url, self.0.ca.as_deref(), PATIENCE)
            .map_err(|error| faulty(format!("cannot be called: {error}")))
    }

    /// With the client's credentials, as in section 2.3.1 of RFC 6749.
    fn form(
        &self,
        url: &str,
        at: &Endpoints,
        fields: &[(&str, &str)],
    ) -> Result<RequestBuilder, Problem> {
        let (mut request, mut form) =
            (self.request(Method::POST, url)?, Serializer::new(String::new()));
        form.extend_pairs(fields).append_pair("client_id", &self.0.client_id);
        let methods = at.token_endpoint_auth_methods_supported.as_ref();
        let takes_basic =
            methods.is_none_or(|all| all.iter().any(|it| it == "client_secret_basic"));
        match &self.0.client_secret {
            Some(secret) if takes_basic => {
                let encoded = |text: &str| String::from_iter(byte_serialize(text.as_bytes()));
                request = request.basic_auth(encoded(&self.0.client_id), Some(encoded(secret)));
            }
            Some(secret) => _ = form.append_pair("client_secret", secret),
            None => {}
        }
        Ok(request.header("content-type", "application/x-www-form-urlencoded").body(form.finish()))
    }

    async fn fetch<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
        what: &str,
    ) -> Result<T, Problem> {
        self.call(request, what).await?.map_err(|objection| objection.into_problem(what))
    }

    async fn call<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
        what: &str,
    ) -> Result<Result<T, Objection>, Problem> {
        let is_down = |reason: String| {
            Problem::unavailable(format!(
                "the provider {} cannot be reached ({reason}), so nobody can log in just now. Tokens \
                 that were given before still work",
                self.0.issuer
            ))
        };
        let (status, body) = client::reply_to(request).await.map_err(is_down)?;
        if status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS {
            return Err(is_down(status.to_string()));
        }
        // The parser's own words might quote a token.
        let read = match status {
            StatusCode::OK => serde_json::from_slice(&body).map(Ok),
            _ => serde_json::from_slice(&body).map(Err),
        };
        read.map_err(|_| faulty(format!("did not give its {what} as specified ({status})")))
    }
}

impl Objection {
    fn into_problem(self, what: &str) -> Problem {
        let words = format!("{}: {}", self.error, self.error_description);
        faulty(format!("refused to give its {what} ({words:.200})"))
    }
}

pub(super) fn code_has_expired() -> Problem {
    Problem::new(
        StatusCode::GONE,
        "the code has expired, or the registrar has restarted; run `spectramesh login` again",
    )
}

/// Trying again would not help.
fn faulty(what: impl std::fmt::Display) -> Problem {
    Problem::forbidden(format!("the provider {what}; tell the mesh's administrator"))
}
