//! Where a node is dialled, and where it listens.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::{Context, ensure};

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Place {
    /// In lower case, and without brackets.
    pub host: String,
    pub port: u16,
}

impl Place {
    pub fn parse(text: &str, usual_port: u16) -> anyhow::Result<Place> {
        let has_no_port = text.ends_with(']') || text.parse::<IpAddr>().is_ok();
        let (host, port) = match text.rsplit_once(':').filter(|_| !has_no_port) {
            Some((host, port)) => (host, port.parse().unwrap_or(0)),
            None => (text, usual_port),
        };
        let host = parse_host(host).ok().filter(|_| port != 0);
        let host =
            host.with_context(|| format!("{text:?} is not an address like m0.example:443"))?;
        Ok(Place { host, port })
    }

    /// `given`, or else that port on every address by which the host may be reached.
    pub fn listen(&self, given: Option<&str>, port: u16) -> anyhow::Result<SocketAddr> {
        if let Some(given) = given {
            let address = given.parse().ok().filter(|it: &SocketAddr| it.port() != 0);
            return address.with_context(|| {
                format!(
                    "cannot listen on {given:?}; give an IP address and a port, like 192.0.2.1:443"
                )
            });
        }
        let ip = match self.host.parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ if self.host == "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        Ok(SocketAddr::new(ip, port))
    }
}

impl fmt::Display for Place {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Place { host, port } = self;
        if host.contains(':') {
            write!(out, "[{host}]:{port}")
        } else {
            write!(out, "{host}:{port}")
        }
    }
}

pub(super) fn parse_host(text: &str) -> anyhow::Result<String> {
    if let Ok(ip) = text.trim_matches(['[', ']']).parse::<IpAddr>() {
        ensure!(!ip.is_unspecified(), "nobody can dial {text}");
        return Ok(ip.to_string());
    }
    let is_label = |label: &str| {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        (1..=63).contains(&label.len()) && !label.starts_with('-') && label.bytes().all(is_allowed)
    };
    ensure!(
        text.len() <= 253 && text.split('.').all(is_label) && text.contains(char::is_alphabetic),
        "{text:?} is not a host's name or IP address; write it without a port, like m0.example"
    );
    Ok(text.to_ascii_lowercase())
}

/// Whether one machine cannot listen on both.
pub(super) fn collide(one: SocketAddr, other: SocketAddr) -> bool {
    let ips = [one.ip(), other.ip()];
    one.port() == other.port() && (ips[0] == ips[1] || ips.iter().any(IpAddr::is_unspecified))
}
