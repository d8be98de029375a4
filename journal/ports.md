# Windows, ARM, and racing again

The problem: players are on Windows, where the commands did not build. On ARM under qemu `Udp::new` failed for want of
`SO_TIMESTAMPNS`. And the Linux socket had our only `unsafe` outside the C interface.
[docs/platforms.md](../docs/platforms.md) says what has been run where.

## The socket

We need batches, and the kernel's time of arrival, which lets a peer sleep through datagrams. `socket2` and `rustix` have no safe
call for either on the reading side. `quinn-udp` has both, but sends one datagram in each call.

Four programs ran at the same moment on a busy machine, in rotating order, with three metro races of 12 s each. That was done 16
times with fresh seeds. The margin is two standard errors of the paired ratios.

| | CPU of a peer, % of a core | against the first |
|---|---|---|
| `nix`'s `recvmmsg` and `sendmmsg`, with `unsafe impl Send` | 1.884 | |
| the same program again, to show the noise | 1.887 | 1.001 ± 0.009 |
| **`quinn-udp` to read, and a `send_to` for each datagram** | 1.864 | 0.989 ± 0.006 |
| `quinn-udp` to read, and `rustix`'s `sendmmsg` | 1.864 | 0.989 ± 0.007 |

The wrong guess was that seven calls to send would cost more than one. They may where a system call is dearer, and the last row is
the commit "Send a tick's datagrams in one system call on Linux". We kept the shorter code.

Two things had to be worked round. `quinn-udp` has the kernel join one sender's datagrams, which our small buffers would have cut,
so we turn that off again. And it refuses a socket that lacks certain options, as Wine 8's does, so the standard library's
`recv_from` stands behind it. That is also all that Windows and macOS use: `quinn-udp` has neither batches nor times there, and
this way a real Windows runs the code that CI has run.

Whether a peer may sleep through datagrams follows from whether the last one had a time, not from the name of the system.

## Timers

By default a wait on Windows ends at a tick of 15.6 ms. `thread::sleep` has a finer timer, but waits on a socket, a channel or a
condition variable have not, and iroh's transport and the window use those. So the clock calls `timeBeginPeriod(1)`, whose
declaration is now the one `unsafe` in `skidline-net`. A wait on the socket polls until 2 ms before its end and sleeps the rest, so
a datagram may be timed up to 2 ms late.

Under Wine a peer in a race of two woke 1.4 ms late once in a hundred times, against 0.2 ms on Linux. With eight peers it was 10 ms,
probably because all their socket calls go through Wine's one server. Neither figure says much about Windows.

## The launcher

`play` runs its bots as processes, which got their sockets as standard input and their faults as signals. Threads on Windows would
have been a second launcher, with no real `kill`. So the launcher now speaks of cues, and `system/windows.rs` carries them in a pipe.
Unix keeps its signals, because a `pause` there must be SIGSTOP.

## CI

No other Rust target can be fetched on our machines, so `.ci/ports` has Debian's Rust compile each standard library. That takes
25 minutes of CPU, beside the other builds. The races take 40 s, beside other steps that mostly sleep. The race of three systems
demands no speed: a seat may be late or suspended, but not repaired or removed.

Running two at once showed that Wine binds a port on every address, whichever loopback address it is asked for. With that
mended it passed every run, twelve of them on two cores that it shared with 4 to 12 busy loops.

## The commands

- **An earlier run** in `--out` is moved to `earlier-N/`. Refusing would have broken programs that use one folder again.
- **A played race** is checked as one run by hand, but with the scenario's liars known. Tracing the person's seat would not have
  been enough: a person leaves whenever they like, and faults pass them by.
- **Racing again** keeps each player's key, because the ticket names the host's. Each race has its own name, first lives and folder,
  so nothing signed in one counts in another.
