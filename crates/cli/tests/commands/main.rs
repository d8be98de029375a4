//! The `skidline` command, as real processes on loopback. Nothing here depends on being fast.

#![cfg(target_os = "linux")]

mod abandonment;
mod bad_input;
mod by_hand;
mod closed_pipe;
mod disks;
mod fleet;
mod folders;
mod held;
mod log;
mod one_start;
mod orphans;
mod papers;
mod race;
mod records;
mod replay;
mod second_launch;
mod stick;
mod system_calls;
mod upgrade;
mod verify;
mod watch;
mod windows_files;

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;

/// A folder to run commands in.
struct Bench(tempfile::TempDir, by_hand::Lobby);

/// A command under way. It is killed if the test fails first.
struct Running(Option<Child>);

impl Bench {
    fn new() -> Bench {
        Bench(tempfile::tempdir().unwrap(), Default::default())
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    /// Empty if there is no such file.
    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap_or_default()
    }

    /// The whole lines of a JSON lines file.
    fn lines(&self, name: &str) -> Vec<Value> {
        self.read(name).lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
    }

    /// The lines of a trace with this `ev`.
    fn events(&self, trace: &str, ev: &str) -> Vec<Value> {
        self.lines(trace).into_iter().filter(|line| line["ev"] == ev).collect()
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_skidline"));
        command
            .args(arguments.split_whitespace())
            .current_dir(&self.0)
            .env("TMPDIR", self.0.path());
        command.stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    fn start(&self, arguments: &str) -> Running {
        Running::spawn(&mut self.command(arguments))
    }

    /// Runs a command that must succeed, and returns what it printed.
    fn ok(&self, arguments: &str) -> String {
        self.start(arguments).ok()
    }

    /// Runs a command that must end with `status` and one line that has `problem` in it.
    fn fails(&self, arguments: &str, status: i32, problem: &str) -> String {
        let output = self.start(arguments).finish();
        let said = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(status), "{arguments}: {said}");
        assert!(said.lines().count() == 1 && said.contains(problem), "{arguments}: {said}");
        said
    }
}

impl Running {
    fn spawn(command: &mut Command) -> Running {
        Running(Some(command.spawn().unwrap()))
    }

    fn pid(&self) -> u32 {
        self.0.as_ref().unwrap().id()
    }

    fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.pid() as i32), signal).unwrap();
    }

    fn finish(mut self) -> Output {
        wait_until("the command ends", || self.0.as_mut().unwrap().try_wait().unwrap().is_some());
        self.0.take().unwrap().wait_with_output().unwrap()
    }

    fn ok(self) -> String {
        let output = self.finish();
        let [out, err] =
            [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
        assert!(output.status.success(), "{}\n{out}{err}", output.status);
        out
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Some(mut child) = self.0.take() {
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}

/// The limit only turns a hang into a failure.
fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(180), "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
