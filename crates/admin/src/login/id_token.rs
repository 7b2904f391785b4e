//! Checking an ID token, by section 3.1.3.7 of OpenID Connect Core 1.0, and reading its claims.

use anyhow::{Context, anyhow, bail, ensure};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{DecodingKey, Validation};
use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::settings::{self, AdmittingClaim, ProviderSettings};

/// By how many seconds the provider's clock may differ from this machine's.
const LEEWAY: u64 = 60;
const GOOGLE: &str = "https://accounts.google.com";
const CLOCKS: &str = "check the clocks of the provider and of the registrar";

/// Keys of a kind that is unknown here are passed over, as RFC 7517 asks.
#[derive(Deserialize)]
pub(super) struct KeySet {
    keys: Vec<Value>,
}

/// What the provider has said of somebody, in an ID token or at its UserInfo endpoint.
#[derive(Deserialize)]
pub(super) struct Claims {
    pub sub: String,
    #[serde(flatten)]
    others: Map<String, Value>,
}

impl Claims {
    /// In lower case, if the provider vouches that the account has it now.
    pub fn address(&self, settings: &ProviderSettings) -> Option<String> {
        let text = |claim: &str| self.others.get(claim)?.as_str().filter(|it| !it.is_empty());
        let address = text(&settings.address_claim)?.to_ascii_lowercase();
        // Anybody can claim an email address. Entra ID has a claim of its own for those that it has
        // verified, and some providers write the boolean as text.
        let verdict = self.others.get("email_verified").or(self.others.get("xms_edov"));
        let is_verified = settings.address_claim != settings::email()
            || verdict.is_some_and(|it| *it == true || it == "true");
        // Google calls another provider's address verified, whoever has the mailbox by now.
        let is_kept_by_others = settings.issuer == GOOGLE
            && settings.address_claim == settings::email()
            && !["@gmail.com", "@googlemail.com"].iter().any(|it| address.ends_with(it));
        let mut needed = settings.address_needs.as_deref().into_iter();
        let has_all =
            needed.all(|it| text(it).is_some()) && (!is_kept_by_others || text("hd").is_some());
        (is_verified && has_all).then_some(address)
    }

    /// Whether the provider says only where the claim can be fetched, as Entra ID does for many groups.
    pub fn leaves_out(&self, rule: &AdmittingClaim) -> bool {
        self.others.get("_claim_names").is_some_and(|it| it.get(&rule.claim).is_some())
    }

    pub fn meet(&self, rule: &AdmittingClaim) -> bool {
        match self.others.get(&rule.claim) {
            Some(Value::Array(all)) => all.iter().any(|it| *it == rule.value),
            other => other.is_some_and(|it| *it == rule.value),
        }
    }
}

impl KeySet {
    /// Only the provider's own keys count, whatever key or address the token's header offers.
    fn candidates(&self, id: Option<&str>, settings: &ProviderSettings) -> Vec<DecodingKey> {
        let allows =
            |key: &Value, field, wanted: Value| key.get(field).is_none_or(|it| *it == wanted);
        let fits = |key: &&Value| {
            id.is_none_or(|id| key["kid"] == id)
                && allows(key, "use", json!("sig"))
                && allows(key, "alg", json!(settings.algorithm))
        };
        let read = |key| DecodingKey::from_jwk(&Jwk::deserialize(key).ok()?).ok();
        self.keys.iter().filter(fits).filter_map(read).collect()
    }
}

/// An error ends the sentence "the ID token is refused, since".
pub(super) fn check(
    token: &str,
    keys: &KeySet,
    settings: &ProviderSettings,
) -> anyhow::Result<Claims> {
    super::signatures::use_ring();
    let ProviderSettings { issuer, client_id, algorithm, .. } = settings;
    // `none` is no algorithm to the library.
    let header = jsonwebtoken::decode_header(token).ok().filter(|it| it.alg == *algorithm);
    let header =
        header.with_context(|| format!("it is not signed with the algorithm {algorithm:?}"))?;
    let mut rules = Validation::new(*algorithm);
    (rules.leeway, rules.validate_nbf) = (LEEWAY, true);
    rules.set_required_spec_claims(&["iss", "sub", "aud", "exp"]);
    rules.set_issuer(&[issuer]);
    rules.set_audience(&[client_id]);

    let mut outcomes = (keys.candidates(header.kid.as_deref(), settings).into_iter()).map(|key| {
        jsonwebtoken::decode::<Claims>(token, &key, &rules).map_err(|it| it.into_kind())
    });
    let outcome = outcomes.find(|it| !matches!(it, Err(ErrorKind::InvalidSignature)));
    let other_issuer = || anyhow!("its issuer is not {issuer}");
    let other_audience = || anyhow!("its audience is not {client_id} alone");
    let claims = match outcome.context("it is not signed with a key that the provider publishes")? {
        Ok(decoded) => decoded.claims,
        Err(ErrorKind::InvalidIssuer) => return Err(other_issuer()),
        Err(ErrorKind::InvalidAudience) => return Err(other_audience()),
        Err(ErrorKind::ExpiredSignature) => bail!("it has expired; {CLOCKS}"),
        Err(ErrorKind::ImmatureSignature) => bail!("it is not valid yet; {CLOCKS}"),
        Err(other) => bail!("it is malformed: {}", jsonwebtoken::errors::Error::from(other)),
    };
    // The library is content with a list that has the wanted one among others.
    let claim = |name| claims.others.get(name).unwrap_or(&Value::Null);
    ensure!(claim("iss") == issuer, other_issuer());
    ensure!(claim("aud") == client_id || *claim("aud") == json!([client_id]), other_audience());
    ensure!(claim("azp").is_null() || claim("azp") == client_id, other_audience());
    let issued = claim("iat").as_f64().context("it does not say when it was issued")?;
    let latest = jsonwebtoken::get_current_timestamp() + LEEWAY;
    ensure!(issued <= latest as f64, "it is not valid yet; {CLOCKS}");
    ensure!((1..=255).contains(&claims.sub.len()), "its subject is empty or too long");
    Ok(claims)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::login::settings::LoginSettings;
    use crate::login::settings::tests::SETTINGS;

    #[test]
    fn an_address_counts_only_if_the_provider_vouches_for_its_present_holder() {
        let counts = |issuer: &str, mut claims: Value| {
            let settings = LoginSettings::parse(&SETTINGS.replace("https://id.example", issuer));
            claims["sub"] = json!("1");
            Claims::deserialize(claims).unwrap().address(&settings.unwrap().provider).is_some()
        };
        let private = json!({"email": "core@hill.example", "email_verified": true});
        assert!(counts("https://id.example", private.clone()) && !counts(GOOGLE, private));
        assert!(counts(GOOGLE, json!({"email": "Ada@Gmail.com", "email_verified": true})));
        assert!(counts(GOOGLE, json!({"email": "a@x", "email_verified": true, "hd": "x"})));
        assert!(!counts(GOOGLE, json!({"email": "a@x", "email_verified": false, "hd": "x"})));

        let entra = "https://login.microsoftonline.com/1/v2.0";
        assert!(counts(entra, json!({"email": "a@x", "xms_edov": true})));
        assert!(!counts(entra, json!({"email": "a@x", "xms_edov": false})));
        assert!(!counts(entra, json!({"email": "a@x"})));
    }
}
