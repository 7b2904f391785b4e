//! An SVG picture: for each protein, a bar for each lab, filled where it holds a peptide.

use std::io::{self, Write};

use super::ProteinReport;
use crate::identification::markup::escape;
use crate::printable;

const WIDTH: usize = 960;
const BAR_START: f64 = 200.0;
const BAR_WIDTH: f64 = 600.0;
const LINE_HEIGHT: usize = 20;
const OWN_COLOUR: &str = "#0f766e";
const BACKGROUND_COLOUR: &str = "#e0a458";

/// The elements so far, and the base line of the last.
#[derive(Default)]
struct Page {
    elements: Vec<String>,
    y: usize,
}

impl Page {
    fn next_line(&mut self) -> &mut Page {
        self.y += LINE_HEIGHT;
        self
    }

    fn text(&mut self, x: f64, attributes: &str, text: &str) {
        let (y, text) = (self.y, escape(&printable(text)));
        self.elements.push(format!(r#"<text x="{x}" y="{y}" {attributes}>{text}</text>"#));
    }

    fn bar(&mut self, x: f64, width: f64, colour: &str, title: &str) {
        let (y, title) = (self.y - 11, escape(title));
        self.elements.push(format!(
            r#"<rect x="{x:.2}" y="{y}" width="{width:.2}" height="13" fill="{colour}"><title>{title}</title></rect>"#
        ));
    }
}

impl ProteinReport {
    /// The coverage is in the picture, so that it never travels without that.
    pub fn write_svg(&self, out: &mut dyn Write) -> io::Result<()> {
        let mut page = Page::default();
        let (summary, coverage) = (&self.run.summary, &self.run.summary.coverage);
        let (covered, missing) = (coverage.covered.len(), coverage.missing.len());
        let doubt =
            if missing > 0 { " A lab that is missing may hold these proteins too." } else { "" };
        let status = summary.status.as_str();
        let caption = format!(
            "The look-up is {status}: {covered} of {} labs covered.{doubt}",
            covered + missing
        );
        page.next_line().text(10.0, "", &caption);
        let mut has_background = false;
        for protein in &self.digest.proteins {
            let title = format!("{} {}", protein.accession, protein.description);
            page.next_line().next_line().text(
                10.0,
                r#"font-weight="bold""#,
                &format!("{title:.110}"),
            );
            let shares = self.shares_of(protein);
            if shares.is_empty() {
                let asked = protein.peptides.len();
                page.next_line().text(
                    10.0,
                    "",
                    &format!("No covered lab holds any of its {asked} peptides."),
                );
                continue;
            }
            page.next_line().text(BAR_START, "", "1");
            page.text(BAR_START + BAR_WIDTH, r#"text-anchor="end""#, &protein.length.to_string());
            let scale = BAR_WIDTH / protein.length as f64;
            for mut share in shares {
                page.next_line().text(
                    BAR_START - 8.0,
                    r#"text-anchor="end""#,
                    &format!("{:.26}", share.lab),
                );
                page.bar(BAR_START, BAR_WIDTH, "#e6eaee", share.lab);
                share.peptides.sort_by_key(|peptide| peptide.background.is_none());
                for peptide in share.peptides {
                    has_background |= peptide.background.is_some();
                    let colour =
                        if peptide.background.is_some() { BACKGROUND_COLOUR } else { OWN_COLOUR };
                    let (x, width) =
                        ((peptide.start - 1) as f64 * scale, peptide.sequence.len() as f64 * scale);
                    page.bar(BAR_START + x, width.max(1.0), colour, &peptide.sequence);
                }
                let percent = 100.0 * share.residues as f64 / protein.length as f64;
                let facts = format!("{percent:.1}%, peptides: {}", share.sequences);
                page.text(BAR_START + BAR_WIDTH + 8.0, "", &facts);
            }
        }
        if has_background {
            page.next_line().next_line().bar(10.0, 13.0, BACKGROUND_COLOUR, "background");
            page.text(30.0, "", "The background has these peptides too. They are no evidence of the protein, and are not counted.");
        }
        let height = page.next_line().y;
        writeln!(
            out,
            r#"<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{height}" font-family="sans-serif" font-size="13">
<rect width="100%" height="100%" fill="white"/>
{}
</svg>"#,
            page.elements.join("\n")
        )
    }
}
