//! However a request or a command fails, its sender learns why.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

use crate::fixture::{BINARY, Federation, request, spectrum};

/// Sends `sent` bytes of a body of `announced`.
fn begin(
    url: &str,
    line: &str,
    token: &str,
    announced: usize,
    sent: usize,
) -> std::io::Result<TcpStream> {
    let mut stream = TcpStream::connect(url.trim_start_matches("http://"))?;
    write!(
        stream,
        "{line} HTTP/1.1\r\nHost: mesh\r\nConnection: close\r\nAuthorization: Bearer {token}\r\n\
         Content-Length: {announced}\r\n\r\n"
    )?;
    stream.write_all(&vec![b' '; sent])?;
    Ok(stream)
}

#[tokio::test]
async fn a_client_that_sends_all_before_it_reads_gets_the_reason() {
    let federation = Federation::of_labs(1).await;
    let file = &federation.mesh.file;
    let (gateway, lab, token) =
        (&file.gateways[0], &file.labs[0].deposit_url, &*file.researchers[0].token);
    for (url, line, token, status) in [
        (gateway, "POST /v1/search", token, 413),
        (gateway, "POST /v1/search", "guess", 401),
        (gateway, "PUT /v1/search", token, 405),
        (lab, "POST /v1/deposits", token, 401),
    ] {
        let mut reply = String::new();
        begin(url, line, token, 40 << 20, 40 << 20).unwrap().read_to_string(&mut reply).unwrap();
        let problem: api::Problem =
            serde_json::from_str(reply.split_once("\r\n\r\n").unwrap().1).unwrap();
        assert_eq!(problem.status, status, "{reply}");
    }
}

#[tokio::test]
async fn huge_bodies_that_never_end_shut_out_no_ordinary_search() {
    let federation = Federation::of_labs(1).await;
    let file = &federation.mesh.file;
    let (gateway, token) = (&file.gateways[0], &file.researchers[0].token);
    let (most, line) = (api::MAX_SEARCH_BODY_BYTES, "POST /v1/search");
    let _held: Vec<_> = (0..16).map(|_| begin(gateway, line, token, most, most - 1)).collect();
    for _ in 0..20 {
        federation.search(&request(spectrum(500.0, &[200.0]))).await.unwrap();
    }
}

#[test]
fn a_command_that_fails_still_ends_in_json() {
    for (command, field) in
        [("search absent.mgf --mesh absent", "error"), ("inspect absent", "problems")]
    {
        let output = Command::new(BINARY).args(command.split(' ')).arg("--json").output().unwrap();
        let printed = String::from_utf8(output.stdout).unwrap();
        let last: serde_json::Value =
            serde_json::from_str(printed.lines().last().unwrap()).unwrap();
        assert!(!output.status.success() && last.get(field).is_some(), "{printed}");
    }
}
