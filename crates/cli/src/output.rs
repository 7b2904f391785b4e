//! What happens when a command cannot print, because nobody reads its output any more, as in
//! `spectramesh lab deposits | head`, or because its disk is full.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};
use std::{panic, process};

/// What a shell reports for a program that SIGPIPE has ended.
const CLOSED_PIPE: i32 = 141;

/// `println!` and its kin panic when they fail, in whichever crate. This turns that one panic into
/// an ordinary exit. SIGPIPE itself must stay ignored, or a closed socket would end a node.
pub fn exit_when_printing_fails() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| match panic.payload_as_str() {
        Some(message) if message.starts_with("failed printing to ") => {
            if is_closed_pipe(message) {
                process::exit(CLOSED_PIPE);
            }
            warn(format_args!("error: {message}"));
            process::exit(1);
        }
        _ => report(panic),
    }));
}

/// `println!` for a command that runs unattended, whose work matters more than its log.
pub fn say(message: impl Display) {
    log_to(io::stdout(), message);
}

/// The same for `eprintln!`.
pub fn warn(message: impl Display) {
    log_to(io::stderr(), message);
}

fn log_to(mut out: impl Write, message: impl Display) {
    if writeln!(out, "{message}").is_err_and(|error| error.kind() == ErrorKind::BrokenPipe) {
        process::exit(CLOSED_PIPE);
    }
}

/// The message is like `failed printing to stdout: Broken pipe (os error 32)`.
fn is_closed_pipe(message: &str) -> bool {
    let code = || message.strip_suffix(')')?.rsplit(' ').next()?.parse().ok();
    code().is_some_and(|it| io::Error::from_raw_os_error(it).kind() == ErrorKind::BrokenPipe)
}
