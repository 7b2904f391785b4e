//! The [rectangle] as tab-separated text.

use std::io::{self, Write};

use super::{Layout, Run, rectangle};
use crate::AnsweredBatch;
use crate::tables::{Sheet, TsvSheet};

pub struct Tsv;

impl Layout for Tsv {
    fn head(&self, run: &Run, out: &mut dyn Write) -> io::Result<()> {
        TsvSheet::new(out).begin(&rectangle::columns(&run.options))
    }

    fn batch(&mut self, run: &Run, batch: &AnsweredBatch, out: &mut dyn Write) -> io::Result<()> {
        let mut sheet = TsvSheet::new(out);
        rectangle::rows(run, batch, |cells| sheet.row(cells))
    }
}
