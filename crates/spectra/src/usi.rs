//! Which Universal Spectrum Identifiers may leave a lab.

/// How the accessions of ProteomeXchange and MassIVE begin.
const PUBLIC_COLLECTIONS: [&[u8]; 5] = [b"PXD", b"RPXD", b"PXL", b"MSV", b"RMSV"];

/// Whether it names a public collection. A USI holds its run's name, which is often a patient's,
/// and only a public one is of use to somebody outside the lab.
pub fn is_public_usi(usi: &[u8]) -> bool {
    let collection = usi.strip_prefix(b"mzspec:");
    let number = PUBLIC_COLLECTIONS.iter().find_map(|start| collection?.strip_prefix(*start));
    // Tools write PXD000000 where they have no accession.
    number.is_some_and(|it| it.iter().take_while(|it| it.is_ascii_digit()).any(|&it| it != b'0'))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_collection_makes_a_usi_public() {
        for collection in ["PXD000561", "RPXD006668", "PXL000001", "MSV000078556", "RMSV000000004"]
        {
            assert!(is_public_usi(format!("mzspec:{collection}:run:scan:1").as_bytes()));
        }
        for usi in [
            "mzspec:PXD000000:ada:scan:1",
            "mzspec:MSV_local:ada:scan:1",
            "",
            "mzspec:USI000000:ada:scan:1",
            "mzspec::PXD1:scan:1",
            "PXD1:ada:scan:1",
        ] {
            assert!(!is_public_usi(usi.as_bytes()), "{usi}");
        }
    }
}
