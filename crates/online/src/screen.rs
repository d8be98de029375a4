//! Where the player looks and types: a window, or only the terminal.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, anyhow};
use skidline_kart::{Rules, Skidline};
use skidline_sync::{Seat, USUAL_SEATS};
use skidline_terminal::{Flag, SIGINT, SIGTERM, is_unheard, say};
use skidline_window::{Key, Scene, Stage, Window};

const POLL: Duration = Duration::from_millis(20);

pub struct Screen {
    pub window: Option<Window>,
    /// Raised by Ctrl-C, and by closing the window.
    pub quit: Arc<AtomicBool>,
    /// Shown as this is dropped, until a key. So drop it after all that another launch may need.
    pub last_scene: Option<Scene>,
    enter: Arc<AtomicBool>,
    backdrop: Scene,
    said: String,
}

impl Screen {
    pub fn open(headless: bool) -> Result<Screen> {
        let quit = Flag::to_leave(&[SIGINT, SIGTERM])?.shared();
        let window = (!headless).then(|| Window::open(quit.clone())).transpose();
        let window = window.map_err(|error| anyhow!("{error}: add --headless to do without"))?;
        let game = Skidline::new(Rules {
            seats: USUAL_SEATS,
            seconds: 50,
            state_bytes: 0,
            stick_bits: 0,
            seed: 0,
        });
        let backdrop = Scene::new(game, Seat::new(0).expect("every race has a seat 0"));
        Ok(Screen {
            window,
            quit,
            last_scene: None,
            enter: Arc::default(),
            backdrop,
            said: String::new(),
        })
    }

    /// Makes Enter in the terminal count as it does in the window.
    pub fn listen_for_enter(&self) {
        // A background job that reads its terminal would be stopped.
        #[cfg(unix)]
        if nix::unistd::tcgetpgrp(std::io::stdin())
            .is_ok_and(|group| group != nix::unistd::getpgrp())
        {
            return;
        }
        let enter = self.enter.clone();
        std::thread::spawn(move || {
            std::io::stdin().lines().map_while(Result::ok).for_each(|_| enter.store(true, Relaxed));
        });
    }

    /// One that was pressed in the last race must not start the next.
    pub fn forget_enter(&self) {
        self.enter.store(false, Relaxed);
    }

    /// Shows the lobby for a moment.
    pub fn lobby(&mut self, text: &str, prompt: &str) -> Result<Option<Key>> {
        if self.said != text {
            say!("{text}");
            self.said = text.into();
            (self.backdrop.stage, self.backdrop.prompt) =
                (Stage::Lobby(vec![text.into()]), prompt.into());
        }
        let key = match &mut self.window {
            Some(window) => window.show(&self.backdrop)?,
            None => {
                std::thread::sleep(POLL);
                // With no window and no reader there is nobody to wait for, and no result to lose yet.
                (self.quit.load(Relaxed) || is_unheard()).then_some(Key::Quit)
            }
        };
        Ok(key.or(self.enter.swap(false, Relaxed).then_some(Key::Start)))
    }
}

impl Drop for Screen {
    fn drop(&mut self) {
        if let (Some(window), Some(scene)) = (&mut self.window, &self.last_scene) {
            let _it_is_in_the_terminal_too = window.wait(scene);
        }
    }
}
