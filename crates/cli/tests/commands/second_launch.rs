//! A second launch beside a seat's process, on the same machine and with another data folder.

use std::net::UdpSocket;
use std::time::Duration;

use nix::sys::signal::Signal;

use crate::by_hand::{enrol, host, peer};
use crate::{Bench, Running, wait_until};

fn racing(port: u16) -> (Bench, [Running; 3]) {
    let bench = enrol(&[port, port + 1, port + 2]);
    let peers = [0, 1, 2].map(|seat| peer(&bench, seat, "--seconds 15 --lobby-seconds 25"));
    wait_until("seat 0 races", || !bench.events("seat-0.jsonl", "checkpoint").is_empty());
    (bench, peers)
}

fn second(more: &str) -> String {
    let files = "--roster roster.json --key 0.key --data elsewhere --trace second.jsonl";
    format!("peer {files} --seconds 15 --listen {}:0 {more}", host())
}

#[test]
fn it_sends_nothing_and_the_first_keeps_its_seat_though_it_has_a_hiccup() {
    let (bench, peers) = racing(8300);
    let rivals = UdpSocket::bind((host(), 0)).unwrap();
    let second = second(&format!("--peer 1={0},2={0}", rivals.local_addr().unwrap()));
    let refusal = "another process on this machine is racing in this seat";
    bench.fails(&second, 2, refusal);

    peers[0].signal(Signal::SIGSTOP);
    let waiting = bench.start(&second);
    std::thread::sleep(Duration::from_millis(1600));
    peers[0].signal(Signal::SIGCONT);
    let output = waiting.finish();
    assert!(String::from_utf8(output.stderr).unwrap().contains(refusal));
    assert_eq!(output.status.code(), Some(2));

    rivals.set_nonblocking(true).unwrap();
    assert!(rivals.recv(&mut [0; 1200]).is_err() && !bench.path("second.jsonl").exists());
    let said = peers.map(Running::ok);
    assert!(
        said.iter().all(|it| it.starts_with("finished") && !it.contains("removed")),
        "{said:?}"
    );
}

#[test]
fn it_takes_the_seat_of_a_first_that_is_frozen_for_good() {
    let (bench, [frozen, others @ ..]) = racing(8310);
    frozen.signal(Signal::SIGSTOP);
    let said = bench.ok(&second(""));
    assert!(said.starts_with("finished") && !said.contains("removed"), "{said}");
    assert_eq!(others.map(Running::ok), [said.clone(), said]);
}

#[test]
fn it_is_kept_out_while_the_first_waits_for_the_roster() {
    let bench = enrol(&[8440, 8441]);
    let _first = peer(&bench, 0, "");
    let mut second = bench.start(&second("--announce"));
    let mut said = [0];
    let out = second.0.as_mut().unwrap().stdout.as_mut().unwrap();
    assert_eq!(std::io::Read::read(out, &mut said).unwrap(), 0, "it has announced itself");
    assert_eq!(second.finish().status.code(), Some(2));
}

#[test]
fn it_reports_a_saved_result_though_the_port_is_taken() {
    let bench = enrol(&[8442, 8443]);
    let [said, _] = [0, 1].map(|seat| peer(&bench, seat, "--seconds 3")).map(Running::ok);
    let _lingerer = UdpSocket::bind((host(), 8442)).unwrap();
    assert_eq!(peer(&bench, 0, "--seconds 3").ok(), said);
}

#[test]
fn it_rejoins_though_its_ports_are_taken_and_says_so() {
    let (bench, [frozen, _others @ ..]) = racing(8470);
    frozen.signal(Signal::SIGSTOP);
    let taken = UdpSocket::bind((host(), 0)).unwrap();
    let feed = format!("--feed {}", taken.local_addr().unwrap());
    let output = bench.start(&second(&feed).replace(":0 ", ":8470 ")).finish();
    let [said, warned] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(said.starts_with("finished") && !said.contains("removed"), "{said}{warned}");
    assert!(warned.contains("nobody is fed") && warned.contains("another port"), "{warned}");
}
