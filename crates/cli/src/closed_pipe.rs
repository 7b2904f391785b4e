//! Ending quietly when nobody reads the output any more, as in `spectramesh lab deposits | head`.

use std::io::{self, ErrorKind};
use std::panic;

/// What a shell reports for a program that SIGPIPE has ended.
const EXIT_CODE: i32 = 141;

/// `println!` and its kin panic on a closed pipe, in whichever crate. This turns that one panic
/// into a silent exit. SIGPIPE itself must stay ignored, or a closed socket would end a node.
pub fn exit_quietly() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        if panic.payload_as_str().is_some_and(is_closed_pipe) {
            std::process::exit(EXIT_CODE);
        }
        report(panic);
    }));
}

/// The message is like `failed printing to stdout: Broken pipe (os error 32)`.
fn is_closed_pipe(message: &str) -> bool {
    let code = || message.strip_suffix(')')?.rsplit(' ').next()?.parse().ok();
    message.starts_with("failed printing to ")
        && code().is_some_and(|it| io::Error::from_raw_os_error(it).kind() == ErrorKind::BrokenPipe)
}
