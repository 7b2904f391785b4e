//! A list of labs to invite, as an administrator saves it from a spreadsheet.

use std::io::Read;
use std::path::Path;

use crate::FileError;
use crate::member_list::{Columns, List};

const COLUMNS: Columns<4> = Columns {
    // A sheet that has both a lab and a name has a person's or a long name in the second.
    titles: [
        "lab labname laboratory name",
        "contact contactemail email emailaddress mail",
        "region",
        "hosts host hostname",
    ],
    name_otherwise: "",
    used: 4,
    never_values: &["name labname contact contactemail email emailaddress region hosts"],
    if_nameless: "it has no column called lab or name; save it as CSV, with a first row such as \
                  lab,contact,region,hosts",
};

/// The cells of one row. Those that it lacks are empty.
#[derive(Clone, Debug, PartialEq)]
pub struct ListedLab {
    pub line: u64,
    pub name: String,
    pub contact: String,
    pub region: String,
    pub hosts: String,
}

pub struct LabList {
    pub rows: Vec<ListedLab>,
    pub unread_columns: Vec<String>,
}

impl LabList {
    /// Refuses more than `most` rows.
    pub fn read(path: &Path, most: usize) -> Result<LabList, FileError> {
        Self::read_from(crate::open(path)?, &path.to_string_lossy(), most)
    }

    fn read_from(input: impl Read + Send, file: &str, most: usize) -> Result<LabList, FileError> {
        let List { rows, unread_columns } = COLUMNS.read(input, file, most)?;
        let rows = rows.into_iter().map(|(line, [name, contact, region, hosts])| ListedLab {
            line,
            name,
            contact,
            region,
            hosts,
        });
        Ok(LabList { rows: rows.collect(), unread_columns })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(bytes: &[u8]) -> Result<Vec<String>, String> {
        let labs = LabList::read_from(bytes, "labs.csv", 9).map_err(|it| it.to_string())?;
        Ok(labs.rows.iter().map(|it| format!("{}/{}/{}", it.name, it.contact, it.region)).collect())
    }

    #[test]
    fn every_way_of_saving_gives_the_same_labs_with_their_text_unchanged() {
        for saved in [
            "lab,contact,region\n007,\"Müller, +49 30 1\",eu\n1e3,,\n".as_bytes(),
            b"Our labs\r\rName;Lab;E-mail;Region\rA. M.;007;M\xfcller, +49 30 1;eu\r;;;\rBo;1e3;NA;",
            "\u{feff}Lab name\tContact\tRegion\r\n007 \tMüller, +49 30 1\teu\r\n1e3\r\n".as_bytes(),
        ] {
            assert_eq!(read(saved).unwrap(), ["007/Müller, +49 30 1/eu", "1e3//"]);
        }
    }

    #[test]
    fn a_list_needs_one_header_that_names_the_labs() {
        assert!(read(b"email\na@hill.example\n").unwrap_err().contains("lab or name"));
        assert!(
            read(b"lab,region\nhill,eu\nregion,lab\neu,dale\n").unwrap_err().contains("line 3")
        );
    }
}
