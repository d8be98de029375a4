//! Signals as flags that a loop looks at.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use nix::sys::signal::Signal;

/// Whether a signal has come. The signal also cuts a peer's sleep short.
pub struct Flag(Arc<AtomicBool>);

impl Flag {
    pub fn on(signals: &[Signal]) -> Result<Flag> {
        let raised = Arc::default();
        for &signal in signals {
            signal_hook::flag::register(signal as i32, Arc::clone(&raised))?;
        }
        Ok(Flag(raised))
    }

    /// The flag itself, for code that knows nothing of signals.
    pub fn shared(&self) -> Arc<AtomicBool> {
        self.0.clone()
    }

    /// Lowers it, and says whether it was raised.
    pub fn take(&self) -> bool {
        self.0.swap(false, Ordering::Relaxed)
    }
}
