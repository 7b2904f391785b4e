//! The mesh's certificate authority.

use std::fs;
use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, CertificateSigningRequestParams, DistinguishedName,
    DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose, PublicKeyData,
    SanType,
};
use serde::{Deserialize, Serialize};
use time::{Duration, OffsetDateTime};
use x509_parser::prelude::{FromDer, X509Certificate};

use crate::config::AUTHORITY_FILE;
use crate::file::replace_file;
use crate::identity::MESH_HOST;
use crate::identity::{der_of, validity_of};
use crate::{Identity, Level, NetConfig, NetError, Result, WireVersions};

const AUTHORITY_LIFE: Duration = Duration::days(20 * 365);
const CERTIFICATE_LIFE: Duration = Duration::days(365);
/// A machine whose clock is behind must still accept the certificates of a new mesh.
const BACKDATING: Duration = Duration::days(7);
/// Apple's systems refuse a server's certificate that spans more than 825 days.
const LONGEST_SPAN: Duration = Duration::days(824);

const LEVEL: &str = "founded at level ";

pub struct Authority {
    certificate: String,
    issuer: Issuer<'static, KeyPair>,
    starts: OffsetDateTime,
    life: Duration,
}

/// All that a node needs to prove who it is, as PEM.
#[derive(Clone, Serialize, Deserialize)]
pub struct Credentials {
    pub authority: String,
    pub certificate: String,
    pub key: String,
}

/// A new private key, and the request that gets it certified without its leaving the machine.
pub struct CertificateRequest {
    pub request: String,
    pub key: String,
}

impl Authority {
    pub const CERTIFICATE_FILE: &str = AUTHORITY_FILE;
    pub const KEY_FILE: &str = "authority.key";

    pub fn generate() -> Result<Self> {
        Self::at_level(WireVersions::SPOKEN.newest)
    }

    /// Its certificate names the level at which its mesh begins. Empty disks alone would not tell
    /// a new mesh from an old one that has lost its directory, and may have older nodes.
    pub fn at_level(level: u16) -> Result<Self> {
        Self::starting(OffsetDateTime::now_utc() - BACKDATING, level)
    }

    fn starting(starts: OffsetDateTime, level: u16) -> Result<Self> {
        let mut params = params_for("SpectraMesh authority", starts, AUTHORITY_LIFE);
        params.distinguished_name.push(DnType::OrganizationalUnitName, format!("{LEVEL}{level}"));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let key = new_key()?;
        let certificate = params.self_signed(&key)?.pem();
        Ok(Self { certificate, issuer: Issuer::new(params, key), starts, life: CERTIFICATE_LIFE })
    }

    pub fn load(dir: &Path) -> Result<Self> {
        let read = |name: &str| {
            let path = dir.join(name);
            fs::read_to_string(&path).map_err(|error| NetError::file(&path, error))
        };
        let certificate = read(Self::CERTIFICATE_FILE)?;
        let key = KeyPair::from_pem(&read(Self::KEY_FILE)?)?;
        Ok(Self {
            issuer: Issuer::from_ca_cert_pem(&certificate, key)?,
            starts: validity_of(&der_of(&certificate)?)?.start.into(),
            certificate,
            life: CERTIFICATE_LIFE,
        })
    }

    /// Issues certificates that last this long, and not a year.
    pub fn lasting_days(self, days: u16) -> Self {
        Self { life: Duration::days(days.into()), ..self }
    }

    pub fn save(&self, dir: &Path) -> Result<()> {
        replace_file(&dir.join(Self::KEY_FILE), &self.issuer.key().serialize_pem(), 0o600)?;
        replace_file(&dir.join(Self::CERTIFICATE_FILE), &self.certificate, 0o644)
    }

    pub fn certificate_pem(&self) -> &str {
        &self.certificate
    }

    /// Makes a key and certifies it. `hosts` are the names or IP addresses at which the node
    /// serves HTTPS; connections between nodes need none.
    pub fn issue(&self, identity: &Identity, hosts: &[String]) -> Result<Credentials> {
        let key = new_key()?;
        Ok(Credentials {
            authority: self.certificate.clone(),
            certificate: self.certify(&key, identity, hosts)?,
            key: key.serialize_pem(),
        })
    }

    /// Certifies the key of a PEM request. Whatever else the request asks for is ignored.
    pub fn sign(&self, request: &str, identity: &Identity, hosts: &[String]) -> Result<String> {
        let request = CertificateSigningRequestParams::from_pem(request)?;
        self.certify(&request.public_key, identity, hosts)
    }

    fn certify(
        &self,
        key: &impl PublicKeyData,
        identity: &Identity,
        hosts: &[String],
    ) -> Result<String> {
        // As early as may be, so that a signer whose clock is ahead makes none that is not valid yet.
        let starts = OffsetDateTime::now_utc() - (LONGEST_SPAN - self.life.min(CERTIFICATE_LIFE));
        let mut params = params_for(&identity.name, starts.max(self.starts), self.life);
        // X.509 wants each serial number used once, and a renewal keeps the identity's.
        let unique = u128::from(rand::random_range(1u64 << 56..1 << 63)) << 64;
        params.serial_number =
            Some((unique | u128::from(identity.serial)).to_be_bytes().to_vec().into());
        params.subject_alt_names = CertificateParams::new(hosts)?.subject_alt_names;
        params.subject_alt_names.push(SanType::DnsName(MESH_HOST.try_into()?));
        params.subject_alt_names.push(SanType::URI(identity.to_uri()?.try_into()?));
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        Ok(params.signed_by(key, &self.issuer)?.pem())
    }
}

impl CertificateRequest {
    pub fn generate() -> Result<Self> {
        Self::for_key(&new_key()?.serialize_pem())
    }

    /// A request for a key that the node already has, as when renewing.
    pub fn for_key(key: &str) -> Result<Self> {
        let request = CertificateParams::default().serialize_request(&KeyPair::from_pem(key)?)?;
        Ok(Self { request: request.pem()?, key: key.to_owned() })
    }
}

impl Credentials {
    /// Writes the three files into `dir`, and returns the configuration that names them.
    pub fn save(&self, dir: &Path) -> Result<NetConfig> {
        let config = NetConfig::in_dir(dir);
        replace_file(&config.authority, &self.authority, 0o644)?;
        replace_file(&config.key, &self.key, 0o600)?;
        replace_file(&config.certificate, &self.certificate, 0o644)?;
        Ok(config)
    }
}

/// The authorities of 0.3 and before name none.
pub(crate) fn founding_level(der: &[u8]) -> Result<u16> {
    let (_, certificate) = X509Certificate::from_der(der).map_err(NetError::certificate)?;
    let mut units = certificate.subject().iter_organizational_unit();
    let named = units.find_map(|unit| unit.as_str().ok()?.strip_prefix(LEVEL)?.parse().ok());
    Ok(named.unwrap_or(Level::FIRST))
}

/// P-256, which browsers accept too. rcgen's default, P-384, makes a handshake many times dearer.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

fn params_for(common_name: &str, starts: OffsetDateTime, life: Duration) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, common_name);
    (params.not_before, params.not_after) = (starts, OffsetDateTime::now_utc() + life);
    params
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;
    use crate::{Endpoint, Role};

    #[test]
    fn a_certificate_is_valid_by_a_clock_that_is_far_behind_its_signers() {
        let (folder, now) = (tempfile::tempdir().unwrap(), OffsetDateTime::now_utc());
        Authority::starting(now - Duration::days(700), Level::FIRST)
            .unwrap()
            .save(folder.path())
            .unwrap();
        let admin = Identity::node(Role::Admin, "admin");
        let issued = Authority::load(folder.path()).unwrap().issue(&admin, &[]).unwrap();
        let validity = validity_of(&der_of(&issued.certificate).unwrap()).unwrap();
        assert!(validity.contains(&SystemTime::from(now - Duration::days(365))));
    }

    #[test]
    fn a_certificate_of_an_old_mesh_spans_no_more_than_apple_accepts() {
        let authority =
            Authority::starting(OffsetDateTime::now_utc() - Duration::days(700), Level::FIRST)
                .unwrap();
        let issued = authority.issue(&Identity::node(Role::Gateway, "gateway"), &[]).unwrap();
        let validity = validity_of(&der_of(&issued.certificate).unwrap()).unwrap();
        assert!(validity.end.duration_since(validity.start).unwrap() < Duration::days(825));
    }

    #[test]
    fn a_renewal_that_is_worse_than_the_certificate_in_use_is_not_installed() {
        let (folder, authority) = (tempfile::tempdir().unwrap(), Authority::generate().unwrap());
        let leaf = Identity::node(Role::Aggregator, "leaf");
        let own = authority.issue(&leaf, &[]).unwrap();
        let endpoint = Endpoint::new(&own.save(folder.path()).unwrap()).unwrap();
        let request = CertificateRequest::for_key(&own.key).unwrap().request;
        let sign = |authority: &Authority| authority.sign(&request, &leaf, &[]).unwrap();
        let installed = || fs::read_to_string(&endpoint.config().certificate).unwrap();

        let (good, for_another_key) = (sign(&authority), authority.issue(&leaf, &[]).unwrap());
        let of_another = authority.sign(&request, &Identity::node(Role::Gateway, "leaf"), &[]);
        let short = authority.lasting_days(1);
        let ends_sooner = sign(&short);
        let starts = OffsetDateTime::now_utc() + Duration::days(30);
        let from_the_future = sign(&Authority { starts, ..short.lasting_days(400) });
        let foreign = sign(&Authority::generate().unwrap());
        for bad in [
            from_the_future,
            ends_sooner,
            foreign,
            for_another_key.certificate,
            of_another.unwrap(),
        ] {
            assert!(endpoint.install(&bad).is_err());
            assert_eq!(installed(), own.certificate);
        }
        endpoint.install(&good).unwrap();
        assert_eq!(installed(), good);
    }
}
