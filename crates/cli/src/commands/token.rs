//! `spectramesh token`: a new token for one of a lab's curators.

use std::process::ExitCode;

pub fn run() -> anyhow::Result<ExitCode> {
    let token = admin::Token::generate();
    println!("Give the curator this token:\n  {}", token.secret);
    println!("Add this to `curator_token_hashes` and restart the node:\n  {}", token.hash_in_hex());
    Ok(ExitCode::SUCCESS)
}
