//! `login.toml` in the administrator's folder. Without it, the registrar offers no login.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use jsonwebtoken::Algorithm;
use net::http::TlsFiles;
use serde::Deserialize;
use url::Url;

use super::signatures::ALGORITHMS;
use crate::AdminFolder;
use crate::files::{is_present, read_text};

pub(crate) const FILE: &str = "login.toml";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct LoginSettings {
    pub listen: String,
    pub tls: Option<TlsFiles>,
    /// Where researchers search.
    pub gateways: Vec<String>,
    /// How long a token lasts.
    #[serde(default = "usual_days")]
    pub days: u16,
    pub provider: ProviderSettings,
    pub admit: Option<AdmittingClaim>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ProviderSettings {
    pub issuer: String,
    pub client_id: String,
    pub client_secret: Option<String>,
    /// The one with which the provider signs this client's ID tokens. No other is accepted.
    #[serde(default = "usual_algorithm")]
    pub algorithm: Algorithm,
    /// Beside `openid`.
    #[serde(default = "usual_scopes")]
    pub scopes: Vec<String>,
    /// The claim that is held against the addresses in the administrator's list.
    #[serde(default = "email")]
    pub address_claim: String,
    /// A further claim, without which an address does not count.
    pub address_needs: Option<String>,
    /// An authority to trust beside the system's.
    pub ca: Option<PathBuf>,
}

/// It lets in those whom the administrator has not listed.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct AdmittingClaim {
    pub claim: String,
    /// The claim must be this text, or a list that has it.
    pub value: String,
    /// They join these at their first login.
    #[serde(default)]
    pub groups: BTreeSet<String>,
}

fn usual_days() -> u16 {
    14
}

fn usual_algorithm() -> Algorithm {
    Algorithm::RS256
}

fn usual_scopes() -> Vec<String> {
    vec![email()]
}

pub(super) fn email() -> String {
    "email".to_owned()
}

impl AdminFolder {
    pub(crate) fn offers_logins(&self) -> anyhow::Result<bool> {
        is_present(&self.path.join(FILE))
    }

    pub(crate) fn require_logins(&self) -> anyhow::Result<()> {
        let path = self.path.join(FILE);
        ensure!(self.offers_logins()?, "name a provider in {} first", path.display());
        Ok(())
    }

    /// Those that people join whom a claim admits. Nothing if no claim admits anybody.
    pub(crate) fn groups_of_guests(&self) -> anyhow::Result<Option<BTreeSet<String>>> {
        Ok(LoginSettings::read(&self.path)?.and_then(|it| it.admit).map(|it| it.groups))
    }
}

impl LoginSettings {
    pub fn read(folder: &Path) -> anyhow::Result<Option<LoginSettings>> {
        let path = folder.join(FILE);
        if !is_present(&path)? {
            return Ok(None);
        }
        let wrong = || format!("{} is wrong", path.display());
        let mut settings = Self::parse(&read_text(&path)?).with_context(wrong)?;
        let tls = settings.tls.iter_mut().flat_map(|it| [&mut it.certificate, &mut it.key]);
        tls.chain(&mut settings.provider.ca).for_each(|file| *file = folder.join(&file));
        Ok(Some(settings))
    }

    pub fn parse(text: &str) -> anyhow::Result<LoginSettings> {
        // The parser's own words would quote the line, which may have the secret.
        let mut settings: LoginSettings = toml::from_str(text).map_err(|error| {
            let line = error.span().map_or(0, |it| text[..it.start].matches('\n').count()) + 1;
            anyhow!("line {line}: {}", error.message())
        })?;
        let LoginSettings { gateways, days, provider, admit, .. } = &mut settings;
        ensure!((1..=365).contains(days), "`days` must be from 1 to 365");
        ensure!(!gateways.is_empty(), "`gateways` must name at least one");
        for gateway in gateways {
            check_base_address(gateway).context("`gateways` has a wrong address")?;
            gateway.truncate(gateway.trim_end_matches('/').len());
        }
        check_base_address(&provider.issuer).context("`issuer` is wrong")?;
        ensure!(!provider.client_id.is_empty(), "`client_id` is empty");
        ensure!(
            ALGORITHMS.contains(&provider.algorithm),
            "`algorithm` must be one of {ALGORITHMS:?}"
        );
        if let Some(AdmittingClaim { claim, value, groups }) = admit {
            ensure!(!claim.is_empty() && !value.is_empty(), "`admit` needs a claim and a value");
            let check = |group: &String| directory::check_name(group);
            groups.iter().try_for_each(check).context("`groups` is wrong")?;
        }
        Ok(settings)
    }
}

fn check_base_address(address: &str) -> anyhow::Result<()> {
    let url = check_address(address, true)?;
    ensure!(url.query().is_none() && url.fragment().is_none(), "{address} may have no ? or #");
    Ok(())
}

/// It must use HTTPS, unless it is on this machine and `may_be_local`.
pub(super) fn check_address(address: &str, may_be_local: bool) -> anyhow::Result<Url> {
    let url = Url::parse(address).with_context(|| format!("{address} is no URL"))?;
    let is_local = may_be_local && url.host_str().is_some_and(proxy::is_this_machine);
    ensure!(
        url.scheme() == "https" || url.scheme() == "http" && is_local,
        "{address} must begin with https://"
    );
    Ok(url)
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub const SETTINGS: &str = r#"
        listen = "127.0.0.1:0"
        gateways = ["https://mesh.example/"]
        [provider]
        issuer = "https://id.example"
        client_id = "mesh"
        [admit]
        claim = "groups"
        value = "proteomics"
        groups = ["guests"]
    "#;

    #[test]
    fn what_would_be_unsafe_is_refused_and_no_error_shows_the_secret() {
        assert_eq!(LoginSettings::parse(SETTINGS).unwrap().gateways, ["https://mesh.example"]);
        for (old, new, words) in [
            ("https://id", "http://id", "must begin with https"),
            ("https://mesh", "http://mesh", "must begin with https"),
            ("id.example", "id.example?realm=1", "no ? or #"),
            ("[admit]", "algorithm = 'HS256'\n[admit]", "must be one of"),
            ("[admit]", "algorithm = 'none'\n[admit]", "line 7"),
            ("[admit]", "client_secret = \"hush\n[admit]", "line 7"),
            ("[admit]", "client_secert = 'hush'\n[admit]", "client_secert"),
            ("proteomics", "", "a claim and a value"),
            ("[provider]", "days = 0\n[provider]", "from 1 to 365"),
        ] {
            let error = LoginSettings::parse(&SETTINGS.replace(old, new)).err().unwrap();
            let error = format!("{error:#}");
            assert!(error.contains(words) && !error.contains("hush"), "{error}");
        }
    }
}
