//! The [rectangle] as tab-separated text.

use std::io::{self, Write};

use super::rectangle::{self, Cell};
use super::{Layout, Run};
use crate::AnsweredBatch;
use crate::tables::cell;

pub struct Tsv;

impl Layout for Tsv {
    fn head(&self, run: &Run, out: &mut dyn Write) -> io::Result<()> {
        let names = rectangle::columns(&run.options).into_iter().map(|(name, _)| name);
        writeln!(out, "{}", Vec::from_iter(names).join("\t"))
    }

    fn batch(&mut self, run: &Run, batch: &AnsweredBatch, out: &mut dyn Write) -> io::Result<()> {
        let mut line = Vec::new();
        rectangle::rows(run, batch, |cells| {
            line.clear();
            for each in cells {
                match *each {
                    Cell::Empty => {}
                    Cell::Text(text) => line.extend(cell(text).as_bytes()),
                    Cell::Plain(text) => line.extend(text.as_bytes()),
                    Cell::Whole(number) => write!(line, "{number}")?,
                    Cell::Number(number) => write!(line, "{number}")?,
                    Cell::Rounded(number, decimals) => write!(line, "{number:.decimals$}")?,
                }
                line.push(b'\t');
            }
            line.pop();
            line.push(b'\n');
            out.write_all(&line)
        })
    }
}
