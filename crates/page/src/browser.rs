//! The module's imports and its one export. `web/worker.js` is the other side.

#![allow(unsafe_code, reason = "imports and exports cannot be had without it")]

use std::cell::RefCell;
use std::io::{self, Read};
use std::time::Duration;

use crate::{Engine, Host};

#[unsafe(link_section = "readers_revision")]
#[used]
static READERS_REVISION: [u8; 1] = crate::READERS_REVISION;

#[link(wasm_import_module = "page")]
unsafe extern "C" {
    fn fill(buffer: *mut u8, length: usize) -> usize;
    fn emit(head: *const u8, head_length: usize, body: *const u8, body_length: usize);
    safe fn now_ms() -> f64;
}

#[derive(Clone, Copy)]
struct Browser;

impl Read for Browser {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        // SAFETY: the page writes at most `length` bytes, and keeps no pointer.
        Ok(unsafe { fill(buffer.as_mut_ptr(), buffer.len()) })
    }
}

impl Host for Browser {
    fn emit(self, head: &[u8], body: &[u8]) {
        // SAFETY: the page copies both before it returns.
        unsafe { emit(head.as_ptr(), head.len(), body.as_ptr(), body.len()) }
    }

    fn now(self) -> Duration {
        Duration::from_secs_f64(now_ms() / 1000.0)
    }
}

/// `fill` gives the order's head, and then its body.
#[unsafe(no_mangle)]
extern "C" fn obey(head_length: usize) {
    thread_local!(static ENGINE: RefCell<Engine> = RefCell::default());
    let mut order = vec![0; head_length];
    Browser.read_exact(&mut order).expect("the page gives the whole head");
    ENGINE.with_borrow_mut(|engine| engine.obey(Browser, &order));
}
