use crate::samples::{
    array, doubles, linear_numpress, mzml, parameter, plain_arrays, run_of, scan, zlib,
};
use crate::{assert_problem, library, queries, spectra};

fn with_arrays(arrays: &str) -> String {
    run_of(&scan(7, &parameter("1000744", "500"), arrays))
}

fn with_intensities(terms: &[&str], bytes: &[u8]) -> String {
    let mz = array(&["1000514", "1000523"], &doubles(&[150.0, 160.0, 170.0]));
    with_arrays(&(mz + &array(&[&["1000515"], terms].concat(), bytes)))
}

#[test]
fn only_ms2_spectra_are_read() {
    let [first, second] = &queries(mzml())[..] else { panic!() };
    let (first, second) = (first.as_ref().unwrap(), second.as_ref().unwrap());
    assert_eq!(
        (first.id.as_str(), first.spectrum.precursor_mz, first.spectrum.charge),
        ("scan=7", 310.65, Some(2))
    );
    assert_eq!(
        (&first.spectrum.mz[..], &first.spectrum.intensity[..]),
        (&[147.11, 244.17][..], &[20.5, 80.0][..])
    );
    assert_eq!((second.index, &second.spectrum.mz[..]), (1, &[100.0, 200.0, 299.5][..]));
    assert_problem(&library(mzml())[0], "identifications");
}

#[test]
fn every_encoding_gives_the_same_numbers() {
    let values = [5.0, 16.0, 0.0];
    let singles = [5f32, 16.0, 0.0].map(f32::to_le_bytes);
    let shuffled: Vec<u8> = (0..4).flat_map(|byte| singles.map(|single| single[byte])).collect();
    let zstd = |bytes: &[u8]| zstd::encode_all(bytes, 1).unwrap();
    let packed = [0x75, 0x60, 0x18];
    for (terms, bytes) in [
        (&["1000521"][..], singles.concat()),
        (&["1000519"], [5i32, 16, 0].map(i32::to_le_bytes).concat()),
        (&["1000522"], [5i64, 16, 0].map(i64::to_le_bytes).concat()),
        (&["1000523", "1003780"], zstd(&doubles(&values))),
        (&["1000521", "1003781"], zstd(&shuffled)),
        (&["1000521", "1002313"], packed.to_vec()),
        (&["1002747"], zlib(&packed)),
        (&["1000574", "1002313"], zlib(&packed)),
    ] {
        assert_eq!(spectra(with_intensities(terms, &bytes))[0].intensity, values, "{terms:?}");
    }
    let logged =
        [&1000f64.to_be_bytes()[..], &[1792u16, 2833, 0].map(u16::to_le_bytes).concat()].concat();
    let decoded = &spectra(with_intensities(&["1002314"], &logged))[0].intensity;
    assert!(decoded.iter().zip(values).all(|(decoded, value)| (decoded - value).abs() < 0.01));
}

#[test]
fn possible_charges_mean_unknown() {
    let charge = |possible: &[&str]| {
        let charges: String = possible.iter().map(|charge| parameter("1000633", charge)).collect();
        spectra(run_of(&scan(7, &(parameter("1000744", "500") + &charges), &plain_arrays())))[0]
            .charge
    };
    assert_eq!([charge(&[]), charge(&["3"]), charge(&["2", "3"])], [None; 3]);
}

#[test]
fn latin_1_and_wrapped_base64_are_read() {
    let file = mzml().replace("<binary>", "<binary>\n ").replace("ZEA=", "Z\nEA=");
    let latin: Vec<u8> = file
        .replace("name=\"any", "name=\"~")
        .bytes()
        .map(|byte| if byte == b'~' { 0xb5 } else { byte })
        .collect();
    assert_eq!(spectra(latin), spectra(mzml()));
}

#[test]
fn a_faulty_spectrum_is_named() {
    let bomb = zlib(&vec![0; 9_000_000]);
    let compressed = zlib(&doubles(&[1.0, 2.0, 3.0]));
    for (file, fault) in [
        (run_of(&scan(7, "", &plain_arrays())), "precursor m/z is missing"),
        (run_of(&scan(7, &parameter("1000041", "-2"), &plain_arrays())), "negative"),
        (with_arrays(""), "m/z array is missing"),
        (with_arrays(&plain_arrays().replace("<binary>", "<binary>!")), "base64"),
        (with_intensities(&["1000523"], &doubles(&[1.0])), "3 m/z values but 1 intensities"),
        (with_intensities(&["1000523"], &doubles(&[1.0, f64::NAN, 1.0])), "finite"),
        (with_intensities(&["1000523"], &[1, 2, 3]), "middle of a number"),
        (with_intensities(&["1002312"], &linear_numpress()[..10]), "middle of a number"),
        (
            with_intensities(&["1000523", "1000574"], &compressed[..compressed.len() - 3]),
            "cannot be decoded",
        ),
        (with_intensities(&["1000523", "1000574"], &bomb), "peaks"),
    ] {
        let [item] = &queries(file)[..] else { panic!("{fault}") };
        assert_problem(item, fault);
        assert_problem(item, "entry 0 (scan=7)");
    }
}

#[test]
fn malformed_xml_is_fatal() {
    for file in [mzml().replacen("</binary>", "</b>", 1), run_of(&"<a>".repeat(100))] {
        let items = queries(file);
        assert!(items.last().unwrap().as_ref().unwrap_err().fatal);
    }
}

#[test]
fn a_compression_that_is_newer_than_the_reader_is_not_taken_for_none() {
    let bytes = doubles(&[5.0, 16.0, 0.0]);
    for (terms, bytes) in [
        (&["1000523", "1003826"][..], bytes.clone()),
        (&["1003826", "1000523", "1000574"], zlib(&bytes)),
        (&["1000523", "1000574", "1009999"], zlib(&bytes)),
    ] {
        assert_problem(
            &queries(with_intensities(terms, &bytes))[0],
            "compression is not supported",
        );
    }
}
