//! Gzip, to a gateway and back.

use std::io::{Read, Write};
use std::net::TcpStream;

use api::{MAX_SEARCH_BODY_BYTES, SearchAnswer, SearchRequest};
use flate2::Compression;
use flate2::read::{GzDecoder, GzEncoder};

use crate::fixture::{Federation, library, request, spectrum};

const IN_GZIP: &str = "Content-Encoding: gzip";

fn all_of(mut source: impl Read) -> Vec<u8> {
    let mut bytes = Vec::new();
    source.read_to_end(&mut bytes).unwrap();
    bytes
}

fn pack(bytes: &[u8]) -> Vec<u8> {
    all_of(GzEncoder::new(bytes, Compression::default()))
}

/// The head and the body of the response.
fn search(federation: &Federation, header: &str, body: &[u8]) -> (String, Vec<u8>) {
    let file = &federation.mesh.file;
    let (token, length) = (&file.researchers[0].token, body.len());
    let mut stream = TcpStream::connect(file.gateways[0].trim_start_matches("http://")).unwrap();
    let head = format!(
        "POST /v1/search HTTP/1.1\r\nHost: mesh\r\nConnection: close\r\n{header}\r\n\
         Authorization: Bearer {token}\r\nContent-Length: {length}\r\n\r\n"
    );
    stream.write_all(&[head.as_bytes(), body].concat()).unwrap();
    let mut head = all_of(stream);
    let body = head.split_off(head.windows(4).position(|it| it == b"\r\n\r\n").unwrap() + 4);
    (String::from_utf8(head).unwrap(), body)
}

#[tokio::test]
async fn gzip_changes_no_answer_and_a_bad_stream_is_explained() {
    let federation = Federation::of_labs(1).await;
    let held = spectrum(500.0, &[200.0, 300.0]);
    federation.deposit(0, library("PEPTIDEK", held.clone()).to_mgf()).await;
    let mut batch = SearchRequest { deadline_ms: Some(30_000), ..request(held) };
    batch.spectra = vec![batch.spectra[0].clone(); 200];
    let expected = federation.search_through(&batch, &[1]).await.results;
    let json = serde_json::to_vec(&batch).unwrap();
    let results = |body: &[u8]| serde_json::from_slice::<SearchAnswer>(body).unwrap().results;

    let packed = pack(&json);
    assert_eq!(results(&search(&federation, IN_GZIP, &packed).1), expected);
    assert_eq!(results(&search(&federation, "Accept-Encoding: br, gzip;q=0", &json).1), expected);
    let (head, body) = search(&federation, "Accept-Encoding: deflate, GZip; q=0.5", &json);
    assert!(head.contains("content-encoding: gzip"), "{head}");
    assert_eq!(results(&all_of(GzDecoder::new(&body[..]))), expected);

    assert_eq!(results(&search(&federation, "Content-Encoding: x-gzip", &packed).1), expected);

    let too_long = pack(&vec![b' '; MAX_SEARCH_BODY_BYTES + 1]);
    let mut wrong_sum = packed.clone();
    wrong_sum[packed.len() - 5] ^= 1;
    for (header, body, status) in [
        (IN_GZIP, &too_long, 413),
        (IN_GZIP, &[&too_long[..], &packed].concat(), 400),
        (IN_GZIP, &packed.repeat(2), 400),
        (IN_GZIP, &wrong_sum, 400),
        (IN_GZIP, &packed[..8].to_vec(), 400),
        (IN_GZIP, &json, 400),
        ("Content-Encoding: br", &packed, 415),
    ] {
        let problem: api::Problem =
            serde_json::from_slice(&search(&federation, header, body).1).unwrap();
        assert_eq!(problem.status, status, "{problem}");
        assert!(status == 413 || problem.detail.contains("gzip"), "{problem}");
    }
}
