//! Signals as flags that a loop looks at.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use signal_hook::consts::{SIGINT, SIGTERM};

/// Whether a signal has come. On Linux the signal also cuts a peer's sleep short.
#[derive(Default)]
pub struct Flag(Arc<AtomicBool>);

impl Flag {
    /// Raised by Ctrl-C, and by a plain `kill`.
    pub fn on_interrupt() -> io::Result<Flag> {
        Flag::on(&[SIGINT, SIGTERM])
    }

    /// Raised by any of `signals`, to leave a race. While it is raised, the next ends the process at once.
    pub fn to_leave(signals: &[i32]) -> io::Result<Flag> {
        let raised = Arc::default();
        for &signal in signals {
            signal_hook::flag::register_conditional_shutdown(
                signal,
                128 + signal,
                Arc::clone(&raised),
            )?;
            signal_hook::flag::register(signal, Arc::clone(&raised))?;
        }
        Ok(Flag(raised))
    }

    /// Raised by any of `signals`, which then do nothing else.
    pub fn on(signals: &[i32]) -> io::Result<Flag> {
        let raised = Arc::default();
        for &signal in signals {
            signal_hook::flag::register(signal, Arc::clone(&raised))?;
        }
        Ok(Flag(raised))
    }

    /// The flag itself, for code that knows nothing of signals.
    pub fn shared(&self) -> Arc<AtomicBool> {
        self.0.clone()
    }

    /// Whether it is raised. It stays so.
    pub fn is_raised(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    /// Lowers it, and says whether it was raised.
    pub fn take(&self) -> bool {
        self.0.swap(false, Ordering::Relaxed)
    }
}
