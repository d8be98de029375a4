//! What a player keeps in a race's folder for the league: its call and its links, and beside each paper its receipt.
//!
//! A paper is handed in as the bytes that are on the disk, so it makes no difference which version wrote it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::thread::{Builder, JoinHandle};
use std::time::Duration;
use std::{fs, io};

use serde::Serialize;
use serde::de::DeserializeOwned;
use skidline_net::{DataFolder, RaceFile, if_there, unless_stuck, write_durably};
use skidline_sync::{Bytes, PublicKey, SecretKey};

use crate::{Client, Error, Link, LinkKind, PaperKind, Receipt, Signed};

const DISK_PATIENCE: Duration = Duration::from_secs(4);

/// A result, a record of abandonment or a proof of cheating that is on the disk, or should be.
pub struct Paper {
    path: PathBuf,
    id: Bytes<32>,
    kind: PaperKind,
    file: Vec<u8>,
}

impl Paper {
    /// Where the paper to hand in is, or would be: the result, or else the record of abandonment.
    pub fn path_in(data: &DataFolder) -> PathBuf {
        let is_absent = matches!(data.result_path().try_exists(), Ok(false));
        if is_absent { data.abandonment_path() } else { data.result_path() }
    }

    /// That, and where the latest proof of cheating would be.
    pub fn paths_in(data: &DataFolder) -> [PathBuf; 2] {
        [Paper::path_in(data), data.proof_path()]
    }

    /// The one at [`path_in`](Paper::path_in).
    pub fn read(data: &DataFolder) -> Result<Option<Paper>, Error> {
        Paper::at(&Paper::path_in(data))
    }

    /// `None` only if there is no such file. One that can't be read is an error.
    pub fn at(path: &Path) -> Result<Option<Paper>, Error> {
        let damaged = || Error::Unreadable(path.into(), io::Error::other("it is damaged"));
        read(path)?.map(|file| Paper::new(path.into(), file).ok_or_else(damaged)).transpose()
    }

    fn new(path: PathBuf, file: Vec<u8>) -> Option<Paper> {
        let kind = match RaceFile::of(&path)? {
            RaceFile::Result => PaperKind::Result,
            RaceFile::Abandonment => PaperKind::Abandonment,
            RaceFile::Proof => PaperKind::Proof,
            RaceFile::Replay
            | RaceFile::Rulings
            | RaceFile::Divergence
            | RaceFile::Holdup
            | RaceFile::Trace => return None,
        };
        Some(Paper { id: kind.id(&file)?, path, kind, file })
    }

    /// Those of `race` that this process has, and could not save in `data`. It does not ask the disk.
    pub fn unsaved(data: &DataFolder, race: &str) -> Vec<Paper> {
        let papers = data.unsaved_papers(race).into_iter();
        papers.filter_map(|(path, text)| Paper::new(path, text.as_bytes().into())).collect()
    }

    /// Those of `race` that are in `data`: any in its `home`, and any elsewhere that shows itself to be the race's.
    /// A result makes records needless. Each that can't be read is an error in the list.
    pub fn saved(
        data: &DataFolder,
        race: &str,
        home: Option<&DataFolder>,
    ) -> Vec<Result<Paper, Error>> {
        let its = data.clone();
        let paths = match unless_stuck(DISK_PATIENCE, move || its.paper_paths()) {
            Ok(paths) => paths,
            Err(error) => return vec![Err(Error::Unreadable(data.path().into(), error))],
        };
        let read = |path: PathBuf| {
            let place = home.zip(RaceFile::of(&path)).map(|(home, file)| home.path_of(file));
            let (data, race, its) = (data.clone(), race.to_owned(), path.clone());
            let is_its = place.as_ref() == Some(&path)
                || unless_stuck(DISK_PATIENCE, move || data.is_paper_of(&race, &its))
                    .map_err(|error| Error::Unreadable(path.clone(), error))?;
            if is_its { Paper::at(&path) } else { Ok(None) }
        };
        let of_kind = |kind| {
            let paths = paths.iter().filter(move |it| RaceFile::of(it) == Some(kind));
            paths.cloned().map(&read).filter_map(Result::transpose)
        };
        let mut papers = Vec::from_iter(of_kind(RaceFile::Result));
        if !papers.iter().any(Result::is_ok) {
            papers.extend(of_kind(RaceFile::Abandonment));
        }
        papers.extend(of_kind(RaceFile::Proof));
        papers
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// What a receipt names it by.
    pub fn id(&self) -> Bytes<32> {
        self.id
    }

    pub fn kind(&self) -> PaperKind {
        self.kind
    }

    /// The receipt that lies beside it, if `league` signed that for just this paper. For one that can't be read, the league has another.
    pub fn receipt(&self, league: &PublicKey) -> Option<Signed> {
        let is_its = |it: &Signed| it.open(league).is_some_and(|it: Receipt| it.paper == self.id);
        read_json(&self.receipt_path()).ok()?.filter(is_its)
    }

    /// Stores `receipt` beside it.
    pub fn save_receipt(&self, receipt: &Signed) -> Result<(), Error> {
        write_json(self.receipt_path(), receipt)
    }

    fn receipt_path(&self) -> PathBuf {
        match self.path.extension().is_some_and(|it| it == "json") {
            true => self.path.with_extension("receipt.json"),
            false => self.path.with_added_extension("receipt.json"),
        }
    }
}

impl Client {
    /// Hands in the race's result, or else its records of abandonment, and then each proof of cheating. They are those in
    /// `data`, and those that this process could not save there. It saves the signed receipt beside each, and gives the
    /// first. `None` if there is no paper. One that fails keeps no other back. Then it offers the saved links again.
    pub async fn hand_in_saved(
        &self,
        key: &SecretKey,
        race: &str,
        data: &DataFolder,
    ) -> Result<Option<Receipt>, Error> {
        let mut answers = Vec::new();
        for paper in Paper::unsaved(data, race) {
            // That disk is unlikely to take a receipt, or to need one.
            answers.push(self.send_paper(key, race, data, &paper).await.map(|it| it.0));
        }
        for paper in papers_of_race(data, race) {
            answers.push(async { self.hand_in_paper(key, race, data, &paper?).await }.await);
        }
        if answers.is_empty() || answers.iter().any(Result::is_ok) {
            let _no_paper_fails_for_a_link = self.offer_saved_links(key, race, data).await;
        }
        Ok(answers.into_iter().collect::<Result<Vec<_>, _>>()?.into_iter().next())
    }

    /// Hands in one paper of a race whose call is in `data`, and saves the signed receipt beside it.
    pub async fn hand_in_paper(
        &self,
        key: &SecretKey,
        race: &str,
        data: &DataFolder,
        paper: &Paper,
    ) -> Result<Receipt, Error> {
        let (receipt, signed) = self.send_paper(key, race, data, paper).await?;
        let is_partial = paper.path().extension().is_some_and(|it| it == "partial");
        match paper.save_receipt(&signed) {
            // A disk that did not take the paper is not expected to take its receipt.
            Err(error) if !is_partial => Err(error),
            _ => Ok(receipt),
        }
    }

    /// The same, but it does not save the receipt, and gives it as [`hand_in`](Client::hand_in) does.
    pub async fn send_paper(
        &self,
        key: &SecretKey,
        race: &str,
        data: &DataFolder,
        paper: &Paper,
    ) -> Result<(Receipt, Signed), Error> {
        // Beside it, so that the paper does not wait for the disk, nor the call for a league that hangs.
        let saving = begin_to_save_call(data, race);
        let answer = self
            .hand_in_called(key, race, paper.kind, &paper.file, || saved_call(data, race))
            .await;
        let _has_ended = saving.map(JoinHandle::join);
        let _tried_again_with_the_next = save_call_again(data, race);
        answer
    }

    /// Offers the links that are [saved](save_link) in `data` again, in case the league has lost them, or their race.
    pub async fn offer_saved_links(
        &self,
        key: &SecretKey,
        race: &str,
        data: &DataFolder,
    ) -> Result<(), Error> {
        let mut outcome = Ok(());
        for link in saved_links(data) {
            outcome = outcome.and(
                self.recalling(
                    key,
                    || saved_call(data, race),
                    || self.offer_link(key, race, &link),
                )
                .await,
            );
        }
        outcome
    }
}

/// The saved papers of this race, in a folder that may have been used again since.
fn papers_of_race(data: &DataFolder, race: &str) -> Vec<Result<Paper, Error>> {
    let home = match data.of_race(race) {
        Ok(home) => home,
        Err(error) => return vec![Err(Error::Unreadable(data.path().into(), error))],
    };
    let mut papers = Paper::saved(data, race, home.as_ref());
    // What is there is another race's, unless it is too damaged to say.
    if home.is_none() && papers.is_empty() {
        papers.extend(Paper::read(data).err().map(Err));
    }
    papers
}

/// Keeps the league's call to a race in that race's folder. With it, a league that has lost the race takes it back.
///
/// If the disk refuses it, this process keeps it, and tries again whenever it hands in a paper of that race.
pub fn save_call(data: &DataFolder, call: &Signed) -> Result<(), Error> {
    write_call(call_path(data), call)
}

/// The same for a folder that may be used for other races too.
pub(crate) fn save_call_among_others(
    data: &DataFolder,
    race: &str,
    call: &Signed,
) -> Result<(), Error> {
    write_call(named_call_path(data, race), call)
}

/// By where each should be.
fn unsaved_calls() -> MutexGuard<'static, BTreeMap<PathBuf, Signed>> {
    static CALLS: Mutex<BTreeMap<PathBuf, Signed>> = Mutex::new(BTreeMap::new());
    CALLS.lock().expect("nothing panics while it is held")
}

fn write_call(path: PathBuf, call: &Signed) -> Result<(), Error> {
    unsaved_calls().insert(path.clone(), call.clone());
    write_json(path.clone(), call).inspect(|()| drop(unsaved_calls().remove(&path)))
}

fn unsaved_call(data: &DataFolder, race: &str) -> Option<(PathBuf, Signed)> {
    let paths = [named_call_path(data, race), call_path(data)];
    paths.into_iter().find_map(|path| unsaved_calls().get(&path).cloned().map(|it| (path, it)))
}

/// Saves the call to `race`, if the disk has refused it in this process.
pub fn save_call_again(data: &DataFolder, race: &str) -> Result<(), Error> {
    unsaved_call(data, race).map_or(Ok(()), |(path, call)| write_call(path, &call))
}

/// The same on a thread of its own, if there is such a call.
fn begin_to_save_call(data: &DataFolder, race: &str) -> Option<JoinHandle<()>> {
    let (path, call) = unsaved_call(data, race)?;
    Builder::new().spawn(move || drop(write_call(path, &call))).ok()
}

fn saved_call(data: &DataFolder, race: &str) -> Result<Option<Signed>, Error> {
    if let Some((_, call)) = unsaved_call(data, race) {
        return Ok(Some(call));
    }
    read_json(&named_call_path(data, race))?
        .map_or_else(|| read_json(&call_path(data)), |it| Ok(Some(it)))
}

/// Keeps a link in its race's own folder. It is then offered again with each handing in, so that a league that has lost it takes it back.
pub fn save_link(data: &DataFolder, link: &Link) -> Result<(), Error> {
    write_json(link_path(data, link.kind), link)
}

/// Those that can be read.
fn saved_links(data: &DataFolder) -> Vec<Link> {
    let read = |kind| read_json(&link_path(data, kind)).ok().flatten();
    [LinkKind::Replay, LinkKind::Live].into_iter().filter_map(read).collect()
}

fn link_path(data: &DataFolder, kind: LinkKind) -> PathBuf {
    data.path().join(match kind {
        LinkKind::Live => "live-link.json",
        LinkKind::Replay => "replay-link.json",
    })
}

fn call_path(data: &DataFolder) -> PathBuf {
    data.path().join("call.json")
}

fn named_call_path(data: &DataFolder, race: &str) -> PathBuf {
    data.path().join(format!("call-{}.json", Bytes::<8>::of(race.as_bytes())))
}

fn read(path: &Path) -> Result<Option<Vec<u8>>, Error> {
    let its = path.to_owned();
    // A device or a pipe in a file's place may have no end.
    let read = |path: &Path| match path.metadata()?.is_file() {
        true => skidline_net::read_text(path).map(String::into_bytes),
        false => Err(io::Error::other("it is no plain file")),
    };
    unless_stuck(DISK_PATIENCE, move || if_there(&its, read(&its)))
        .map_err(|error| Error::Unreadable(path.into(), error))
}

fn read_json<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, Error> {
    let parsed = read(path)?.map(|it| serde_json::from_slice(&it)).transpose();
    parsed.map_err(|error| Error::Unreadable(path.into(), error.into()))
}

fn write_json(path: PathBuf, value: &impl Serialize) -> Result<(), Error> {
    let (its, text) = (path.clone(), serde_json::to_vec(value).expect("texts always encode"));
    let write = move || {
        its.parent().map_or(Ok(()), fs::create_dir_all)?;
        write_durably(&its, &text)
    };
    unless_stuck(DISK_PATIENCE, write).map_err(|error| Error::Unsaved(path, error))
}
