//! What a player keeps in a race's folder for the league: its call, and beside each paper its receipt.
//!
//! A paper is handed in as the bytes that are on the disk, so it makes no difference which version wrote it.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use skidline_net::{DataFolder, unless_stuck, write_durably};
use skidline_sync::{Bytes, PublicKey};

use crate::{Error, PaperKind, Receipt, Signed};

const DISK_PATIENCE: Duration = Duration::from_secs(4);

/// A result, a record of abandonment or a proof of cheating that is on the disk.
pub struct Paper {
    path: PathBuf,
    id: Bytes<32>,
    pub(crate) kind: PaperKind,
    pub(crate) file: Vec<u8>,
}

impl Paper {
    /// Where the paper to hand in is, or would be: the result, or else the record of abandonment.
    pub fn path_in(data: &DataFolder) -> PathBuf {
        let is_absent = matches!(data.result_path().try_exists(), Ok(false));
        if is_absent { data.abandonment_path() } else { data.result_path() }
    }

    /// That, and where a proof of cheating would be.
    pub fn paths_in(data: &DataFolder) -> [PathBuf; 2] {
        [Paper::path_in(data), data.proof_path()]
    }

    /// The one at [`path_in`](Paper::path_in).
    pub fn read(data: &DataFolder) -> Result<Option<Paper>, Error> {
        Paper::at(&Paper::path_in(data))
    }

    /// One of [`paths_in`](Paper::paths_in). `None` only if there is no such file. One that can't be read is an error.
    pub fn at(path: &Path) -> Result<Option<Paper>, Error> {
        let file = match read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file.map_err(|error| Error::Unreadable(path.into(), error))?,
        };
        let damaged = || Error::Unreadable(path.into(), io::Error::other("it is damaged"));
        let kind = kind(path).ok_or_else(damaged)?;
        Ok(Some(Paper { id: kind.id(&file).ok_or_else(damaged)?, path: path.into(), kind, file }))
    }

    pub fn kind(&self) -> PaperKind {
        self.kind
    }

    /// The receipt that lies beside it, if `league` signed that for just this paper.
    pub fn receipt(&self, league: &PublicKey) -> Option<Signed> {
        let is_its = |it: &Signed| it.open(league).is_some_and(|it: Receipt| it.paper == self.id);
        read_signed(&self.receipt_path()).filter(is_its)
    }

    pub(crate) fn save_receipt(&self, receipt: &Signed) -> Result<(), Error> {
        write_signed(self.receipt_path(), receipt)
    }

    fn receipt_path(&self) -> PathBuf {
        self.path.with_extension("receipt.json")
    }
}

fn kind(path: &Path) -> Option<PaperKind> {
    let is_its = |kind: &PaperKind| path.file_stem().is_some_and(|it| it == kind.word());
    [PaperKind::Result, PaperKind::Abandonment, PaperKind::Proof].into_iter().find(is_its)
}

/// Where the papers of this race are, in a folder that may have been used again since.
pub(crate) fn folder_of_race(data: &DataFolder, race: &str) -> Result<Option<DataFolder>, Error> {
    match data.of_race(race).map_err(|error| Error::Unreadable(Paper::path_in(data), error))? {
        Some(its) => Ok(Some(its)),
        // What is there is another race's, unless it is too damaged to say.
        None => Paper::read(data).map(|_| None),
    }
}

/// Keeps the league's call to a race in that race's folder. With it, a league that has lost the race takes it back.
pub fn save_call(data: &DataFolder, call: &Signed) -> Result<(), Error> {
    write_signed(call_path(data), call)
}

/// The same for a folder that may be used for other races too.
pub(crate) fn save_call_among_others(
    data: &DataFolder,
    race: &str,
    call: &Signed,
) -> Result<(), Error> {
    write_signed(named_call_path(data, race), call)
}

pub(crate) fn saved_call(data: &DataFolder, race: &str) -> Option<Signed> {
    read_signed(&named_call_path(data, race)).or_else(|| read_signed(&call_path(data)))
}

fn call_path(data: &DataFolder) -> PathBuf {
    data.result_path().with_file_name("call.json")
}

fn named_call_path(data: &DataFolder, race: &str) -> PathBuf {
    data.result_path().with_file_name(format!("call-{}.json", Bytes::<8>::of(race.as_bytes())))
}

fn read(path: &Path) -> io::Result<Vec<u8>> {
    let path = path.to_owned();
    // A device or a pipe in a file's place may have no end.
    unless_stuck(DISK_PATIENCE, move || match path.metadata()?.is_file() {
        true => skidline_net::read_text(&path).map(String::into_bytes),
        false => Err(io::Error::other("it is no plain file")),
    })
}

fn read_signed(path: &Path) -> Option<Signed> {
    serde_json::from_slice(&read(path).ok()?).ok()
}

fn write_signed(path: PathBuf, signed: &Signed) -> Result<(), Error> {
    let (its, text) = (path.clone(), serde_json::to_vec(signed).expect("texts always encode"));
    unless_stuck(DISK_PATIENCE, move || write_durably(&its, &text))
        .map_err(|error| Error::Unsaved(path, error))
}
