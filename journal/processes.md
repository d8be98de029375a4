# Races as real processes

The problem: run hundreds of races as real processes under a bad network and real signals, with a harness that costs so
little that the figures are the session's. Measured on a shared 32-core virtual machine that had other work on it.

## The bad network: an envelope with a due time

A proxy on each link would double the datagrams, and a delay queue in the sender needs a timer wake-up for each one. Neither
was built. The sender decides the fate and sends at once, with the due time on the machine's clock in 8 extra bytes; the
receiver holds it until then. The limits: it works only on one machine, and a datagram sent to a dead seat is lost even if it
was due after the restart.

## Sleeping through datagrams

The kernel stamps arrivals, so a peer needn't wake to time them. `strace -c` on a metro peer for 5 s: 299 each of `ppoll`,
`recvmmsg` and `sendmmsg`, 306 `write`, and nothing else.

With the session replaced by one that only sends seven 80-byte datagrams a frame, a peer (network model, game and trace
included) took 0.63% of a core. A bare C loop run beside it, 20 races of each, took 0.46%. The floor moves with load: a lone
race of the same stand-in took 1.1%, so compare only within one run. It stayed at 5.0 MB resident, for 8 s or for 60.

## The trace is written before any datagram leaves

An `input` that others saw must be in the trace after SIGKILL. A mapped file would do that with no system call, but needs
`unsafe` and leaves padding. One `write` in each tick that sends was enough. It puts a traced peer's physics before its
`sendmmsg`; under `race` the due times are fixed earlier, so that shows only if a tick's physics outlasts a link's delay.

## The launcher

- It binds each socket and hands it over as standard input, so two launchers can't race for a port.
- Faults reach a process as a line in `faults.jsonl` and a signal. A restarted process reads the same file, so it needs no
  other way to catch up. Reports come back on one pipe that all share.
- The parent-death signal is SIGKILL, which also ends a stopped process.

400 races of the stand-in (3,200 processes) ran at 0.60% each under a soft limit of 256 open files, which the launcher raised.
50 races of the public mix with the first real session, at about 3% each, kept every promise, but peers were woken 4 to 7 ms
late once in a hundred times and metro stalled 0.36%. `race` said that the machine was overloaded.

## A wrong assumption

`check` held that a process that finishes has reported every ruling. One that is restarted after the finish and only reads the
result from its disk reports none. It now answers with the rulings of the process that saved that result.
