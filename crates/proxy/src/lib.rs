//! Which HTTP proxy a connection goes through, and the tunnel through it. Nodes and clients share this.
//!
//! The environment is read as curl reads it, except that this machine itself is never proxied.

mod tunnel;

use std::fmt;
use std::net::IpAddr;

use http::{HeaderValue, Uri};
use hyper_util::client::proxy::matcher::Matcher;

pub use tunnel::TunnelError;

/// In each list, the first that is set and not empty counts.
const PROXY_VARIABLES: [&str; 4] = ["https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY"];
const EXCEPTION_VARIABLES: [&str; 2] = ["no_proxy", "NO_PROXY"];

/// Neither `Display` nor `Debug` shows its credentials.
#[derive(Clone, Debug)]
pub struct Proxy {
    address: String,
    authorization: Option<HeaderValue>,
    variable: &'static str,
}

/// It does not quote the value, which may hold a password.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0} must look like http://proxy.example:3128 or http://USER:PASSWORD@proxy.example:3128. \
     In a user or password, write %40 for @, %2F for /, %23 for #, %3F for ? and %5C for \\. \
     Proxies that speak SOCKS or TLS cannot be used"
)]
pub struct BadSetting(&'static str);

impl Proxy {
    /// The proxy that the environment names for `target`, which is `host:port`.
    pub fn for_target(target: &str) -> Result<Option<Proxy>, BadSetting> {
        Self::chosen_by(|name| std::env::var(name).ok(), target)
    }

    fn chosen_by(
        environment: impl Fn(&str) -> Option<String>,
        target: &str,
    ) -> Result<Option<Proxy>, BadSetting> {
        let first_of = |names: &[&'static str]| {
            let mut set = names.iter().filter_map(|&name| Some((name, environment(name)?)));
            set.find(|(_, value)| !value.trim().is_empty())
        };
        let Some((variable, value)) = first_of(&PROXY_VARIABLES) else { return Ok(None) };
        let Ok(target) = format!("https://{target}").parse::<Uri>() else { return Ok(None) };
        // The exceptions come first, so that a bad setting stops nothing that would not use it.
        let (_, exceptions) = first_of(&EXCEPTION_VARIABLES).unwrap_or_default();
        let through_any = Matcher::builder().https("any").no(exceptions).build_lossy();
        if target.host().is_some_and(is_this_machine) || through_any.intercept(&target).is_none() {
            return Ok(None);
        }
        Self::parse(variable, value.trim(), &target).map(Some).ok_or(BadSetting(variable))
    }

    fn parse(variable: &'static str, value: &str, target: &Uri) -> Option<Proxy> {
        let found = Matcher::builder().https(value).build_lossy().intercept(target)?;
        let (place, authorization) = (found.uri().authority()?, found.basic_auth().cloned());
        // With a bare `/` or `@` in it, part of a password would pass for the host, and be shown.
        let is_plain = value.matches('@').count() == usize::from(authorization.is_some());
        let port = match place.port_u16() {
            None if place.as_str() == place.host() => 1080,
            port => port?,
        };
        let address = format!("{}:{port}", place.host());
        let is_usable = is_plain && found.uri().scheme_str() == Some("http");
        is_usable.then_some(Proxy { address, authorization, variable })
    }

    /// As `host:port`.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// The value of `Proxy-Authorization`.
    pub fn authorization(&self) -> Option<&HeaderValue> {
        self.authorization.as_ref()
    }
}

impl fmt::Display for Proxy {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "the proxy {} (from {})", self.address, self.variable)
    }
}

/// An IPv6 address may be in brackets.
pub fn is_this_machine(host: &str) -> bool {
    let is_local = |ip: IpAddr| ip.is_loopback() || ip.is_unspecified();
    host.eq_ignore_ascii_case("localhost")
        || host.trim_matches(['[', ']']).parse().is_ok_and(is_local)
}

#[cfg(test)]
mod tests {
    use super::*;

    pub fn chosen(settings: &str, target: &str) -> Result<Option<Proxy>, BadSetting> {
        let environment = |name: &str| {
            let mut all = settings.split(';').filter_map(|setting| setting.split_once('='));
            all.find(|(key, _)| *key == name).map(|(_, value)| value.to_owned())
        };
        Proxy::chosen_by(environment, target)
    }

    #[test]
    fn the_environment_is_read_as_curl_reads_it() {
        let but = "HTTPS_PROXY=p:1;NO_PROXY=.hill.example, dale.example,10.0.0.0/8";
        for (settings, target, expected) in [
            ("", "a.example:443", None),
            ("HTTP_PROXY=p:1", "a.example:443", None),
            ("HTTPS_PROXY=http://p:1/", "a.example:443", Some("p:1")),
            ("HTTPS_PROXY=p:1;https_proxy=q:2", "a.example:443", Some("q:2")),
            ("HTTPS_PROXY=p:1;https_proxy=", "[2001:db8::1]:443", Some("p:1")),
            ("ALL_PROXY=http://[::1]", "a.example:443", Some("[::1]:1080")),
            ("HTTPS_PROXY=socks5://p:1;no_proxy=*", "192.0.2.1:443", None),
            ("HTTPS_PROXY=socks5://p:1", "127.0.9.1:443", None),
            ("HTTPS_PROXY=p:1", "localhost:443", None),
            ("HTTPS_PROXY=p:1", "[::1]:443", None),
            (but, "a.HILL.example:443", None),
            (but, "dale.example:443", None),
            (but, "10.2.3.4:443", None),
            (but, "airedale.example:443", Some("p:1")),
        ] {
            let proxy = chosen(settings, target).unwrap();
            assert_eq!(proxy.as_ref().map(Proxy::address), expected, "{settings} for {target}");
        }
    }

    #[test]
    fn a_password_is_sent_and_never_shown() {
        let proxy = chosen("HTTPS_PROXY=http://ada:s%40cret@p:1", "a:443").unwrap().unwrap();
        assert_eq!(proxy.authorization().unwrap(), "Basic YWRhOnNAY3JldA==");
        let shown = format!("{proxy} {proxy:?}");
        assert!(!shown.contains("cret") && !shown.contains("YWRh"), "{shown}");
        for bad in [
            "http://ada:77/x@p:1",
            "http://ada:77#x@p:1",
            "ada:s@cret@p:1",
            "http://ada:secret",
            "socks5://p:1",
        ] {
            assert!(chosen(&format!("HTTPS_PROXY={bad}"), "a:443").is_err(), "{bad}");
        }
    }
}
