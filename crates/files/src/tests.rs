use std::fs::Permissions;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt, lchown, symlink};
use std::os::unix::net::UnixListener;
use std::path::PathBuf;

use tempfile::{TempDir, tempdir};

use super::*;

const STRANGER: u32 = 65534;

fn old_file(folder: &TempDir, mode: u32) -> PathBuf {
    let path = folder.path().join("old");
    fs::write(&path, "old").unwrap();
    fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
    path
}

fn text_and_mode(path: &Path) -> (String, u32) {
    (fs::read_to_string(path).unwrap(), path.metadata().unwrap().mode() & 0o777)
}

/// Only root can stage a file of another user.
fn give_away(path: &Path) -> bool {
    lchown(path, Some(STRANGER), None).is_ok()
}

#[test]
fn a_result_keeps_its_mode_and_a_key_does_not() {
    let folder = tempdir().unwrap();
    let path = old_file(&folder, 0o640);
    replace(&path, b"result", Access::AsBefore).unwrap();
    assert_eq!(text_and_mode(&path), ("result".into(), 0o640));
    replace(&path, b"key", Access::Mode(0o600)).unwrap();
    assert_eq!(text_and_mode(&path), ("key".into(), 0o600));
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
}

#[test]
fn links_stay_and_their_target_is_replaced() {
    let (here, there) = (tempdir().unwrap(), tempdir().unwrap());
    let target = old_file(&there, 0o600);
    let [first, second, draft] = ["first", "second", "draft"].map(|it| here.path().join(it));
    symlink("second", &first).unwrap();
    symlink(&target, &second).unwrap();
    replace(&first, b"new", Access::AsBefore).unwrap();
    assert_eq!(text_and_mode(&target), ("new".into(), 0o600));
    replace_through(&draft, &first, |file| file.write_all(b"newer")).unwrap();
    assert_eq!(fs::read(&target).unwrap(), b"newer");
    assert!(first.is_symlink() && second.is_symlink());
}

#[test]
fn a_link_makes_its_target_but_no_folder_of_a_disk_that_is_not_mounted() {
    let folder = tempdir().unwrap();
    let link = folder.path().join("link");
    symlink("disk/policy", &link).unwrap();
    replace(&link, b"new", Access::Secret).unwrap_err();
    fs::create_dir(folder.path().join("disk")).unwrap();
    replace(&link, b"new", Access::Secret).unwrap();
    assert_eq!(text_and_mode(&folder.path().join("disk/policy")), ("new".into(), 0o600));
}

#[test]
fn what_is_no_file_is_not_replaced() {
    let folder = tempdir().unwrap();
    let [socket, link, circle] = ["socket", "link", "circle"].map(|it| folder.path().join(it));
    let _listener = UnixListener::bind(&socket).unwrap();
    symlink(&socket, &link).unwrap();
    symlink(&circle, &circle).unwrap();
    for path in [&link, &circle, folder.path()] {
        replace(path, b"new", Access::AsBefore).unwrap_err();
    }
    assert!(socket.metadata().unwrap().file_type().is_socket());
}

#[test]
fn a_strangers_link_leads_only_into_the_strangers_folder() {
    let (here, there) = (tempdir().unwrap(), tempdir().unwrap());
    let (link, target) = (here.path().join("link"), old_file(&there, 0o644));
    symlink(&target, &link).unwrap();
    if give_away(&link) {
        let error = replace(&link, b"new", Access::AsBefore).unwrap_err();
        assert!(error.to_string().contains("another user's link"), "{error}");
        assert_eq!(fs::read(&target).unwrap(), b"old");
        give_away(there.path());
    }
    replace(&link, b"new", Access::AsBefore).unwrap();
    assert_eq!(fs::read(&target).unwrap(), b"new");
}

#[test]
fn a_stranger_keeps_a_file_only_if_it_is_no_token_and_the_folder_is_not_shared() {
    let cases = [
        (0o755, Access::Mode(0o600), true),
        (0o755, Access::AsBefore, true),
        (0o755, Access::Secret, false),
        (0o1777, Access::Mode(0o600), false),
        (0o1777, Access::AsBefore, false),
    ];
    for (folder_mode, access, is_kept) in cases {
        let folder = tempdir().unwrap();
        fs::set_permissions(folder.path(), Permissions::from_mode(folder_mode)).unwrap();
        let path = old_file(&folder, 0o666);
        let is_staged = give_away(&path);
        replace(&path, b"new", access).unwrap();
        assert_eq!(path.metadata().unwrap().uid() == STRANGER, is_staged && is_kept, "{access:?}");
    }
}

#[test]
fn what_a_failed_rename_has_left_is_removed_and_nothing_else() {
    let folder = tempdir().unwrap();
    let path = folder.path().join("ledger");
    let draft = Draft::open(&path, Access::Secret).unwrap();
    fs::create_dir(&path).unwrap();
    let kept =
        ["ledger/in-the-way", "ledger.backup", ".ledger.swp"].map(|it| folder.path().join(it));
    kept.iter().for_each(|file| fs::write(file, "").unwrap());
    draft.commit().unwrap_err();
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 4);

    remove_unfinished_copies(&path).unwrap();
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 3);
    assert!(kept.iter().all(|file| file.exists()));
}
