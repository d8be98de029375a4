//! What stands between C and Rust: error codes, checks on pointers, and a net under panics.

use std::cell::RefCell;
use std::ffi::{CStr, CString, c_char};
use std::fmt::Display;
use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;

/// How a call went.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Code {
    Ok,
    /// A pointer is null, or a value is out of its range.
    BadArgument,
    /// The handle was never given out, or has been freed.
    BadHandle,
    /// The peer is in another call: this one came from its callback, or from another thread.
    Busy,
    /// A file or the socket can't be used.
    Io,
    /// The data folder already has this race's result, in earlier-N/ if another race has used it since. A fresh one is passed on first, which can take 11 s.
    AlreadyOver,
    /// The result doesn't verify, or the game isn't deterministic.
    Invalid,
    /// A bug in the library, or a callback broke its contract. The peer can only be freed.
    Broken,
    /// The roster names another build of the game or version of the protocol, or the program was built for another release of this library. Show the error.
    OtherBuild,
    /// Another process on this machine is racing in this seat, or has this key in a party. Nothing has been sent. Show the error.
    SeatTaken,
    /// The party or league can't do that just now, and is as it was: this player is not the host, there is no race, or too much is unsent.
    NotNow,
}

pub struct Failure(pub Code, pub String);

impl Code {
    /// For a file that was not read. One of another version may well be sound.
    pub fn unread(version: Option<skidline_sync::UnreadableVersion>) -> Code {
        if version.is_some() { Code::OtherBuild } else { Code::Invalid }
    }

    /// A failure of this kind.
    pub fn of(self, problem: impl Display) -> Failure {
        Failure(self, problem.to_string())
    }
}

thread_local! {
    static LAST_ERROR: RefCell<CString> = RefCell::default();
}

/// A sentence on this thread's last error. Never null, and good until its next failing call.
#[unsafe(no_mangle)]
pub extern "C" fn skidline_last_error() -> *const c_char {
    LAST_ERROR.try_with(|text| text.borrow().as_ptr()).unwrap_or(c"".as_ptr())
}

/// Runs the body of an exported function, and turns a failure or a panic into its code.
pub fn guard(body: impl FnOnce() -> Result<(), Failure>) -> Code {
    let outcome = catch_unwind(AssertUnwindSafe(body)).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        Err(Code::Broken.of(text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic")))
    });
    let Err(Failure(code, text)) = outcome else { return Code::Ok };
    // It is gone if the thread is exiting.
    let _ = LAST_ERROR.try_with(|last| last.replace(CString::new(text).unwrap_or_default()));
    code
}

pub fn usable<T>(pointer: *const T, name: &str) -> Result<(), Failure> {
    if pointer.is_null() || !pointer.is_aligned() {
        return Err(Code::BadArgument.of(format_args!("{name} is null or misaligned")));
    }
    Ok(())
}

pub unsafe fn read<T: Copy>(pointer: *const T, name: &str) -> Result<T, Failure> {
    usable(pointer, name).map(|()| unsafe { pointer.read() })
}

/// Checks `out` before `make` has any effect, and fills it only on success.
pub unsafe fn fill<T>(out: *mut T, make: impl FnOnce() -> Result<T, Failure>) -> Code {
    guard(|| {
        usable(out, "out")?;
        make().map(|value| unsafe { out.write(value) })
    })
}

/// Writes as many of `items` as there is `room` for, and says how many there are.
pub unsafe fn copy_all<T>(
    items: impl ExactSizeIterator<Item = T>,
    out: *mut T,
    room: usize,
) -> Result<usize, Failure> {
    if room > 0 {
        usable(out, "the array")?;
    }
    let count = items.len();
    items.take(room).enumerate().for_each(|(at, item)| unsafe { out.add(at).write(item) });
    Ok(count)
}

pub unsafe fn text<'a>(pointer: *const c_char, name: &str) -> Result<&'a str, Failure> {
    usable(pointer, name)?;
    let text = unsafe { CStr::from_ptr(pointer) }.to_str();
    text.map_err(|_| Code::BadArgument.of(format_args!("{name} is not UTF-8")))
}

pub unsafe fn optional_text<'a>(
    pointer: *const c_char,
    name: &str,
) -> Result<Option<&'a str>, Failure> {
    (!pointer.is_null()).then(|| unsafe { text(pointer, name) }).transpose()
}

pub unsafe fn path<'a>(pointer: *const c_char, name: &str) -> Result<&'a Path, Failure> {
    unsafe { text(pointer, name) }.map(Path::new)
}

pub unsafe fn address(pointer: *const c_char, name: &str) -> Result<SocketAddr, Failure> {
    let address = unsafe { text(pointer, name) }?.parse();
    address.map_err(|_| Code::BadArgument.of(format_args!("{name} is not IP:PORT")))
}

/// As much of the text as leaves room for a zero, padded with zeros.
pub fn c_string<const N: usize>(text: impl Display) -> [c_char; N] {
    let text = text.to_string();
    let mut bytes = text[..text.floor_char_boundary(N - 1)].bytes();
    std::array::from_fn(|_| bytes.next().unwrap_or(0) as c_char)
}
