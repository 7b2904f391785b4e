//! Certificates near their end.

use std::fs;
use std::path::Path;

use net::{Authority, CertificateRequest, Identity, NetConfig};

/// Replaces the certificate in `home` with one that has so many days left, and says whose it is.
pub fn shorten_certificate(mesh: &Path, home: &Path, days: u16) -> Identity {
    let (files, read) = (NetConfig::in_dir(home), |path| fs::read_to_string(path).unwrap());
    let identity = Identity::from_pem(&read(&files.certificate)).unwrap();
    let request = CertificateRequest::for_key(&read(&files.key)).unwrap().request;
    let authority = Authority::load(&mesh.join("authority")).unwrap().lasting_days(days);
    fs::write(&files.certificate, authority.sign(&request, &identity, &[]).unwrap()).unwrap();
    identity
}
