//! The window and the keyboard.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use minifb::{InputCallback, ScaleMode, WindowOptions};
use skidline_kart::Controls;
use skidline_net::{Closing, Player};

use crate::drive::Metronome;
use crate::paint::{HEIGHT, Painter, WIDTH};
use crate::{Driver, Scene, Stage, Verdict, Watched, drive};

/// In bytes. In a race nobody reads them.
const MOST_TYPED: usize = 1024;
/// The buttons of guests 1 and 2.
const GUEST_KEYS: [minifb::Key; 2] = [minifb::Key::Up, minifb::Key::Q];

/// What a player can ask for, besides pressing the button.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Key {
    /// Enter.
    Start,
    /// Escape, closing the window, or the `quit` flag.
    Quit,
}

/// The game's window. Some systems insist that it is used from the main thread.
pub struct Window {
    /// Gone once its player has left a race, since the process may stay on for a while.
    window: Option<minifb::Window>,
    painter: Painter,
    keys: Arc<Keyboard>,
    metronome: Metronome,
}

/// The keys, taken from their events: polling misses a press and release between two frames.
#[derive(Default)]
struct Keyboard {
    has_focus: AtomicBool,
    space_down: AtomicBool,
    enter_down: AtomicBool,
    /// These two went down since someone last looked.
    space_hit: AtomicBool,
    enter_hit: AtomicBool,
    guests_down: [AtomicBool; 2],
    changes: Mutex<Vec<Controls>>,
    quit: Arc<AtomicBool>,
    typed: Mutex<String>,
}

impl Keyboard {
    fn typed(&self) -> MutexGuard<'_, String> {
        self.typed.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn controls(&self) -> Controls {
        let guests = (1..).zip(&self.guests_down);
        guests.fold(self.space_down.load(Relaxed).into(), |all, (guest, it)| {
            all.with(guest, it.load(Relaxed))
        })
    }

    fn note(&self, change: Controls) {
        self.changes.lock().unwrap_or_else(PoisonError::into_inner).push(change);
    }

    /// A key that is let go after the focus has gone tells only the other window.
    fn handle_focus(&self, has_focus: bool) {
        if self.has_focus.swap(has_focus, Relaxed) && !has_focus {
            self.space_down.store(false, Relaxed);
            self.enter_down.store(false, Relaxed);
            self.guests_down.iter().for_each(|it| it.store(false, Relaxed));
        }
    }
}

struct Listener(Arc<Keyboard>);

impl InputCallback for Listener {
    fn add_char(&mut self, code: u32) {
        let mut typed = self.0.typed();
        let has_room = typed.len() < MOST_TYPED;
        typed.extend(char::from_u32(code).filter(|it| has_room && !it.is_control()));
    }

    fn set_key_state(&mut self, key: minifb::Key, down: bool) {
        let keys = &self.0;
        if let Some(guest) = GUEST_KEYS.iter().position(|&it| it == key) {
            keys.guests_down[guest].store(down, Relaxed);
            keys.note(keys.controls());
        } else if key == minifb::Key::Space {
            keys.note(keys.controls().with(0, down));
        }
        let hit = match key {
            // A held key repeats, and that is no new press.
            minifb::Key::Space if keys.space_down.swap(down, Relaxed) => return,
            minifb::Key::Enter if keys.enter_down.swap(down, Relaxed) => return,
            minifb::Key::Space => &keys.space_hit,
            minifb::Key::Enter => &keys.enter_hit,
            minifb::Key::Escape => &keys.quit,
            minifb::Key::Backspace if down => {
                keys.typed().pop();
                return;
            }
            _ => return,
        };
        hit.fetch_or(down, Relaxed);
    }
}

impl Window {
    /// Fails, in one line, if there is no display. Raising `quit` is the same as pressing Escape.
    pub fn open(quit: Arc<AtomicBool>) -> io::Result<Window> {
        let scale_mode = ScaleMode::AspectRatioStretch;
        let options = WindowOptions { resize: true, scale_mode, ..WindowOptions::default() };
        let mut window =
            minifb::Window::new("Skidline", WIDTH, HEIGHT, options).map_err(|error| {
                io::Error::other(format!("this needs a display, and found none ({error})"))
            })?;
        // Its own pacing counts from the last update, and so drifts.
        window.set_target_fps(0);
        let keys = Arc::new(Keyboard { quit, ..Keyboard::default() });
        window.set_input_callback(Box::new(Listener(keys.clone())));
        Ok(Window {
            window: Some(window),
            painter: Painter::new(),
            keys,
            metronome: Metronome::new(),
        })
    }

    /// Draws `scene` and lets a frame's time pass.
    pub fn show(&mut self, scene: &Scene) -> io::Result<Option<Key>> {
        let key = self.draw(scene)?;
        self.metronome.wait();
        Ok(key)
    }

    /// Whether the space bar has gone down since the last call.
    pub fn take_space(&mut self) -> bool {
        self.keys.space_hit.swap(false, Relaxed)
    }

    /// What has been typed, until it is taken out.
    pub fn typed(&self) -> MutexGuard<'_, String> {
        self.keys.typed()
    }

    /// Shows `scene` until the player presses a key.
    pub fn wait(&mut self, scene: &Scene) -> io::Result<Key> {
        loop {
            if let Some(key) = self.show(scene)? {
                return Ok(key);
            }
        }
    }

    /// Calls `advance` once a frame while it says there is more, then shows `verdict` until a key.
    ///
    /// The space bar moves the camera to the next kart.
    pub fn watch(
        &mut self,
        mut scene: Scene,
        mut advance: impl FnMut(&mut Scene) -> bool,
        verdict: Verdict,
    ) -> io::Result<()> {
        while advance(&mut scene) {
            if self.take_space() {
                scene.follow_next();
            }
            if self.show(&scene)? == Some(Key::Quit) {
                return Ok(());
            }
        }
        scene.stage = Stage::Over(verdict);
        self.wait(&scene).map(drop)
    }

    /// As [`drive`], with the player at the controls. Returns the key that ended the result screen.
    pub fn race(&mut self, player: Player<Watched>, scene: &mut Scene) -> io::Result<Key> {
        self.drive(player, scene, None)?.map_or_else(|| self.wait(scene), Ok)
    }

    /// As [`race`](Window::race), but it does not wait for a key that has not been pressed yet.
    pub fn drive(
        &mut self,
        player: Player<Watched>,
        scene: &mut Scene,
        lingerers: Option<&mut Vec<Closing>>,
    ) -> io::Result<Option<Key>> {
        let mut person = Person { window: self, key: None, has_chosen: false };
        let _before_the_race = person.changes();
        drive(player, scene, &mut person, lingerers)?;
        Ok(person.key)
    }

    fn draw(&mut self, scene: &Scene) -> io::Result<Option<Key>> {
        let Some(window) = &mut self.window else { return Ok(Some(Key::Quit)) };
        let pixels = self.painter.paint(scene);
        window.update_with_buffer(pixels, WIDTH, HEIGHT).map_err(io::Error::other)?;
        self.keys.handle_focus(window.is_active());
        let start = self.keys.enter_hit.swap(false, Relaxed).then_some(Key::Start);
        self.keys.quit.fetch_or(!window.is_open(), Relaxed);
        Ok(self.keys.quit.load(Relaxed).then_some(Key::Quit).or(start))
    }
}

/// Whoever is at the window, and the key that they have pressed since the race was over.
struct Person<'a> {
    window: &'a mut Window,
    key: Option<Key>,
    /// They pressed Enter while the screen offered an unranked finish.
    has_chosen: bool,
}

impl Driver for Person<'_> {
    fn controls(&mut self) -> Controls {
        let keys = &self.window.keys;
        keys.space_hit.store(false, Relaxed);
        keys.controls()
    }

    fn changes(&mut self) -> Vec<Controls> {
        self.window.keys.changes.lock().map(|mut it| it.split_off(0)).unwrap_or_default()
    }

    fn quits(&mut self) -> bool {
        self.window.keys.quit.load(Relaxed)
    }

    fn finishes_unranked(&mut self) -> bool {
        std::mem::take(&mut self.has_chosen)
    }

    fn close(&mut self) {
        (self.window.window, self.key) = (None, Some(Key::Quit));
    }

    fn see(&mut self, scene: &Scene) -> io::Result<()> {
        let over = matches!(scene.stage, Stage::Over(_));
        let key = self.window.draw(scene)?;
        self.has_chosen = key == Some(Key::Start) && matches!(scene.stage, Stage::Overdue(_));
        self.key = key.filter(|_| over).or(self.key);
        Ok(())
    }
}

#[cfg(test)]
mod tests;
