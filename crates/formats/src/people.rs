//! A list of people, as an administrator saves it from a spreadsheet.

use std::io::Read;
use std::path::Path;

use crate::FileError;
use crate::member_list::{Columns, List};

const COLUMNS: Columns<5> = Columns {
    titles: [
        // A sheet that has both a user name and a name has the full name in the second.
        "username user login researcher name",
        EMAIL,
        "groups group",
        EXPIRES,
        "token",
    ],
    name_otherwise: EMAIL,
    // Only the file that the administrator gets has tokens.
    used: 4,
    never_values: &["name username email emailaddress groups", EXPIRES],
    if_nameless: "it has no column called name or email; save it as CSV, with a first row such as \
                  name,email,groups,expires",
};
const EMAIL: &str = "email emailaddress mail";
const EXPIRES: &str = "expires expiry expirydate expiration expirationdate validuntil";

/// The cells of one row. Those that it lacks are empty.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Person {
    pub line: u64,
    /// The address, in a sheet that has no column of names.
    pub name: String,
    pub email: String,
    pub groups: String,
    pub expires: String,
    pub token: String,
}

pub struct People {
    pub rows: Vec<Person>,
    pub unread_columns: Vec<String>,
}

impl People {
    /// Refuses more than `most` rows.
    pub fn read(path: &Path, most: usize) -> Result<People, FileError> {
        Self::read_from(crate::open(path)?, &path.to_string_lossy(), most)
    }

    fn read_from(input: impl Read + Send, file: &str, most: usize) -> Result<People, FileError> {
        let List { rows, unread_columns } = COLUMNS.read(input, file, most)?;
        let rows = rows.into_iter().map(|(line, [name, email, groups, expires, token])| Person {
            line,
            name,
            email,
            groups,
            expires,
            token,
        });
        Ok(People { rows: rows.collect(), unread_columns })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(bytes: &[u8]) -> Result<Vec<String>, String> {
        let people = People::read_from(bytes, "people.csv", 2).map_err(|it| it.to_string())?;
        Ok(people.rows.iter().map(|it| format!("{}/{}", it.name, it.groups)).collect())
    }

    #[test]
    fn every_way_of_saving_gives_the_same_people() {
        for saved in [
            &b"name,groups\nada,a;b\nbo,\n"[..],
            b"\xef\xbb\xbfName;Group;;\r\nada ;\"a;b\";;\r\n;;;\r\nbo;;;",
            b"Our people\r\rName,User name,Groups\rAda M\xfcller,ada,a;b\rBo,bo,\r",
            b"\"\",\"name\",\"groups\"\n\"1\",\"ada\",\"a;b\"\n\"2\",\"bo\",NA\n",
            b"sep=,\nE-mail,groups\nada\xc2\xa0,a;b\nbo,\n",
        ] {
            assert_eq!(read(saved).unwrap(), ["ada/a;b", "bo/"], "{}", saved.escape_ascii());
        }
        assert_eq!(read(b"name,,\nada,,\n").unwrap(), ["ada/"]);
    }

    #[test]
    fn what_is_no_csv_is_named() {
        assert!(read(b"\xff\xfen\0a\0m\0e\0\n\0").unwrap_err().contains("in UTF-16"));
        assert!(read(b"PK\x03\x04\0\0").unwrap_err().contains("a workbook"));
    }

    #[test]
    fn a_list_without_a_header_or_with_too_many_rows_is_refused() {
        assert!(read(b"ada\nbo\n").unwrap_err().contains("first row"));
        assert!(read(b"name\nada\nbo\ncy\n").unwrap_err().contains("more than 2"));
    }

    #[test]
    fn joined_sheets_must_have_the_same_columns() {
        for second in ["name,expires", "Email", "team,name", "name;groups", "user,team"] {
            let joined = format!("name,groups\ncy,hill\n{second}\n");
            assert!(read(joined.as_bytes()).unwrap_err().contains("line 3"), "{second}");
        }
        let same = "name,groups\ncy,researcher\n\u{feff}Name,Groups,\n7,user\n";
        assert_eq!(read(same.as_bytes()).unwrap(), ["cy/researcher", "7/user"]);
    }

    #[test]
    fn a_row_with_a_cell_too_many_shifts_nothing() {
        assert!(read(b"name,groups\n10234,hill,core\n").unwrap_err().contains("more cells"));
        assert!(read(b"name\tgroups\nada\thill\t2030-01-01\n").is_err());
        assert_eq!(read(b"\"name\"\t\"groups\"\n\"1\"\t\"ada\"\t\"a\"\n").unwrap(), ["ada/a"]);
    }

    #[test]
    fn a_value_that_reads_like_a_title_makes_no_header() {
        for sheet in [
            "Position,Name,Email\nResearcher,ada,ada@hill.example\n",
            "Position,Name\nResearcher,ada\n",
            "Name,Email,Contact\nada,ada@hill.example,E-mail\n",
        ] {
            assert_eq!(read(sheet.as_bytes()).unwrap(), ["ada/"], "{sheet}");
        }
        assert!(read(b"team,user\nhill,ada\nuser,team\n").is_err());
        assert!(read(b"name,email\nada,ada@hill.exampleemail,name\n").is_err());
    }
}
