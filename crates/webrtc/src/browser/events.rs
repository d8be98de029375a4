//! Listeners and timers that end when they are dropped.

use std::cell::Cell;
use std::time::Duration;

use wasm_bindgen::JsCast;
use wasm_bindgen::closure::Closure;
use web_sys::{Event, EventTarget};

use super::window;

pub struct Listener {
    target: EventTarget,
    name: &'static str,
    closure: Closure<dyn Fn(Event)>,
}

impl Listener {
    pub fn new(target: &EventTarget, name: &'static str, handle: impl Fn(Event) + 'static) -> Self {
        let closure = Closure::<dyn Fn(Event)>::new(handle);
        let _ = target.add_event_listener_with_callback(name, closure.as_ref().unchecked_ref());
        Listener { target: target.clone(), name, closure }
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        let function = self.closure.as_ref().unchecked_ref();
        let _ = self.target.remove_event_listener_with_callback(self.name, function);
    }
}

pub struct Alarm {
    closure: Closure<dyn Fn()>,
    timer: Cell<Option<i32>>,
}

impl Alarm {
    pub fn new(ring: impl Fn() + 'static) -> Alarm {
        Alarm { closure: Closure::new(ring), timer: Cell::default() }
    }

    /// Rings once, no sooner than `after`, and not at any time that was set before.
    pub fn set(&self, after: Duration) {
        self.cancel();
        let milliseconds = after.as_micros().div_ceil(1000).min(i32::MAX as u128) as i32;
        let function = self.closure.as_ref().unchecked_ref();
        let timer =
            window().set_timeout_with_callback_and_timeout_and_arguments_0(function, milliseconds);
        self.timer.set(timer.ok());
    }

    fn cancel(&self) {
        self.timer.take().inspect(|&timer| window().clear_timeout_with_handle(timer));
    }
}

impl Drop for Alarm {
    fn drop(&mut self) {
        self.cancel();
    }
}
