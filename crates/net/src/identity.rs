//! Who a node is, as its certificate says, and whom it may talk to.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::IpAddr;
use std::ops::Range;
use std::time::SystemTime;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
use spectra::LabId;
use x509_parser::prelude::{FromDer, GeneralName, X509Certificate};

use crate::{NetError, Result};

/// Every node's certificate carries this name. Nodes are told apart by their identity, so they
/// may move between addresses.
pub const MESH_HOST: &str = "node.spectramesh.internal";

const URI_SCHEME: &str = "spectramesh://";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Directory,
    Gateway,
    Aggregator,
    Lab,
    Admin,
    /// The bearer of an invitation, who may talk to the registrar alone.
    Guest,
}

impl Role {
    const ALL: [Role; 6] =
        [Self::Directory, Self::Gateway, Self::Aggregator, Self::Lab, Self::Admin, Self::Guest];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Directory => "directory",
            Self::Gateway => "gateway",
            Self::Aggregator => "aggregator",
            Self::Lab => "lab",
            Self::Admin => "admin",
            Self::Guest => "guest",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

/// Invariant: `lab` is set exactly when the role is [`Role::Lab`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub role: Role,
    /// The node's name. A lab's replicas differ in this, and share `lab`.
    pub name: String,
    pub lab: Option<(LabId, String)>,
    /// The number by which the certificate is revoked: the low half of its X.509 serial number.
    /// A renewal keeps it, so that one revocation covers the old certificate and the new.
    pub serial: u64,
    /// It rises whenever its name is revoked, and with each new key of a lab's node. So one revocation
    /// covers every key so far and no later one, without a list of those keys or a clock.
    #[serde(default)]
    pub generation: u32,
}

impl Identity {
    /// Any node but a lab's, with a fresh serial number.
    pub fn node(role: Role, name: impl Into<String>) -> Self {
        // 63 bits, so that the number fits TOML's integers.
        let serial = rand::random_range(1..1 << 63);
        Self { role, name: name.into(), lab: None, serial, generation: 0 }
    }

    /// One of a lab's nodes, with a fresh serial number.
    pub fn lab(name: impl Into<String>, id: LabId, lab_name: impl Into<String>) -> Self {
        Self { lab: Some((id, lab_name.into())), ..Self::node(Role::Lab, name) }
    }

    pub fn lab_id(&self) -> Option<LabId> {
        self.lab.as_ref().map(|(id, _)| *id)
    }

    /// `NODE/LAB`, for a lab's node, since nodes of different labs may bear one name.
    pub fn full_name(&self) -> Option<String> {
        self.lab.as_ref().map(|(_, lab)| format!("{}/{lab}", self.name))
    }

    /// What a PEM certificate claims. Its signature is not checked here.
    pub fn from_pem(certificate: &str) -> Result<Self> {
        Self::from_der(&der_of(certificate)?)
    }

    pub(crate) fn from_der(der: &[u8]) -> Result<Self> {
        let (_, certificate) = X509Certificate::from_der(der).map_err(NetError::certificate)?;
        let serial = u128::try_from(&certificate.serial).map_err(NetError::certificate)? as u64;
        let names = certificate.subject_alternative_name().map_err(NetError::certificate)?;
        names
            .iter()
            .flat_map(|extension| &extension.value.general_names)
            .find_map(|name| match name {
                GeneralName::URI(uri) => Self::from_uri(uri, serial),
                _ => None,
            })
            .ok_or_else(|| NetError::certificate("it names no SpectraMesh node"))
    }

    /// `spectramesh://ROLE/NAME`, followed for a lab's node by `/ID/LAB`, and after the first
    /// generation by `#GENERATION`.
    pub(crate) fn to_uri(&self) -> Result<String> {
        if self.lab.is_some() != (self.role == Role::Lab) {
            return Err(NetError::certificate("a lab's node, and no other, must name its lab"));
        }
        let mut uri = format!("{URI_SCHEME}{}/{}", self.role, checked_name(&self.name)?);
        if let Some((id, lab_name)) = &self.lab {
            uri += &format!("/{}/{}", id.0, checked_name(lab_name)?);
        }
        if self.generation > 0 {
            uri += &format!("#{}", self.generation);
        }
        Ok(uri)
    }

    fn from_uri(uri: &str, serial: u64) -> Option<Self> {
        let (uri, generation) = uri.split_once('#').unwrap_or((uri, "0"));
        let generation = generation.parse().ok()?;
        let mut parts = uri.strip_prefix(URI_SCHEME)?.split('/');
        let role = parts.next()?;
        let role = Role::ALL.into_iter().find(|known| known.as_str() == role)?;
        let name = parts.next()?.to_owned();
        let lab = match role {
            Role::Lab => Some((LabId(parts.next()?.parse().ok()?), parts.next()?.to_owned())),
            _ => None,
        };
        parts.next().is_none().then_some(Self { role, name, lab, serial, generation })
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {}", self.role, self.name)
    }
}

pub(crate) fn der_of(pem: &str) -> Result<CertificateDer<'static>> {
    CertificateDer::from_pem_slice(pem.as_bytes()).map_err(NetError::certificate)
}

pub(crate) fn validity_of(der: &[u8]) -> Result<Range<SystemTime>> {
    let (_, certificate) = X509Certificate::from_der(der).map_err(NetError::certificate)?;
    let validity = certificate.validity();
    Ok(validity.not_before.to_datetime().into()..validity.not_after.to_datetime().into())
}

/// The host names that a PEM certificate claims. Its signature is not checked here.
pub fn hosts_in_pem(certificate: &str) -> Result<Vec<String>> {
    hosts_of(&der_of(certificate)?)
}

/// The names and addresses at which the certificate's node may serve HTTPS.
pub(crate) fn hosts_of(der: &[u8]) -> Result<Vec<String>> {
    let (_, certificate) = X509Certificate::from_der(der).map_err(NetError::certificate)?;
    let names = certificate.subject_alternative_name().map_err(NetError::certificate)?;
    let host = |name: &GeneralName<'_>| match *name {
        GeneralName::DNSName(host) if host != MESH_HOST => Some(host.to_owned()),
        GeneralName::IPAddress(bytes) => {
            let v4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            Some(v4.or(<[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()?.to_string())
        }
        _ => None,
    };
    Ok(names.iter().flat_map(|extension| &extension.value.general_names).filter_map(host).collect())
}

fn checked_name(name: &str) -> Result<&str> {
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    if (1..=64).contains(&name.len()) && name.bytes().all(allowed) {
        return Ok(name);
    }
    Err(NetError::Certificate(format!(
        "{name:?} is not a name; use 1 to 64 letters, digits, '-', '_' or '.'"
    )))
}

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Service {
    /// A gateway, an aggregator or a lab dials an aggregator. So does an administrator, with notices.
    Search,
    /// Any member dials a directory replica.
    Directory,
    /// Between directory replicas.
    Raft,
    /// Between the nodes of one lab.
    Replication,
    /// A guest or a member asks the registrar for a certificate.
    Enrolment,
}

impl Service {
    /// Both ends check this, so a lab can pose neither as a client nor as a server of another role.
    pub(crate) fn check(self, dialer: &Identity, acceptor: &Identity) -> Result<()> {
        let allowed = match self {
            Self::Search => {
                acceptor.role == Role::Aggregator
                    && matches!(
                        dialer.role,
                        Role::Gateway | Role::Aggregator | Role::Lab | Role::Admin
                    )
            }
            Self::Directory => acceptor.role == Role::Directory && dialer.role != Role::Guest,
            Self::Enrolment => acceptor.role == Role::Admin,
            Self::Raft => acceptor.role == Role::Directory && dialer.role == Role::Directory,
            Self::Replication => acceptor.lab.is_some() && acceptor.lab == dialer.lab,
        };
        let refusal =
            || NetError::Refused(format!("{dialer} may not dial {acceptor} for {self:?}"));
        allowed.then_some(()).ok_or_else(refusal)
    }
}

/// The certificates and the whole labs that are no longer members.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revoked {
    pub serials: BTreeSet<u64>,
    pub labs: BTreeSet<LabId>,
    /// For each revoked name or [full name](Identity::full_name), the first
    /// [generation](Identity::generation) that is still good.
    #[serde(default)]
    pub names: BTreeMap<String, u32>,
}

impl Revoked {
    /// Nobody who was revoked is ever let in again.
    pub fn merge(&mut self, more: Revoked) {
        self.serials.extend(more.serials);
        self.labs.extend(more.labs);
        more.names.into_iter().for_each(|(name, below)| self.add_name(name, below));
    }

    /// Revokes the name's generations `below` this one.
    pub fn add_name(&mut self, name: String, below: u32) {
        let first_good = self.names.entry(name).or_default();
        *first_good = below.max(*first_good);
    }

    /// What a new certificate under this name must bear, in whichever lab. No key so far has a higher.
    pub fn generation_for(&self, name: &str) -> u32 {
        let is_meant = |revoked: &str| revoked.split('/').next() == Some(name);
        let meant = self.names.iter().filter(|(revoked, _)| is_meant(revoked));
        meant.map(|(_, first_good)| *first_good).max().unwrap_or(0)
    }

    pub fn covers(&self, identity: &Identity) -> bool {
        let is_below = |name: &str| Some(&identity.generation) < self.names.get(name);
        self.serials.contains(&identity.serial)
            || is_below(&identity.name)
            || identity.full_name().is_some_and(|name| is_below(&name))
            || identity.lab_id().is_some_and(|lab| self.labs.contains(&lab))
    }

    /// Whether it ends some key of this lab, be that among the `known` or not.
    pub fn has_key_of(&self, lab: &str, known: &[Identity]) -> bool {
        let is_own = |key: &&Identity| key.lab.as_ref().is_some_and(|(_, name)| name == lab);
        known.iter().filter(is_own).any(|key| self.covers(key))
            || self.names.keys().any(|name| name.split_once('/').is_some_and(|it| it.1 == lab))
    }
}
