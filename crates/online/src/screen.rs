//! Where the player looks and types: a window, or only the terminal.

use std::collections::VecDeque;
use std::io::{IsTerminal, stdin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::Duration;

use anyhow::{Result, anyhow};
use skidline_kart::{Rules, Skidline};
use skidline_lobby::LONGEST_LINE;
use skidline_sync::{Seat, Summary, USUAL_SEATS};
use skidline_terminal::{Flag, SIGINT, SIGTERM, is_unheard, say};
use skidline_window::{Key, Scene, Stage, Window};

const POLL: Duration = Duration::from_millis(20);
/// The lines of chat that a window has room for.
const CHAT_LINES: usize = 3;

pub struct Screen {
    pub window: Option<Window>,
    /// Raised by Ctrl-C, and by closing the window.
    pub quit: Arc<AtomicBool>,
    /// Shown as this is dropped, until a key. So drop it after all that another launch may need.
    pub last_scene: Option<Scene>,
    /// Of the last race that it has shown.
    pub summary: Option<Summary>,
    /// The lines of the terminal, once it is listened to.
    terminal: Option<Receiver<String>>,
    /// The last lines, in a lobby that has a chat.
    chat: Option<VecDeque<String>>,
    unsent: Option<String>,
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
            summary: None,
            terminal: None,
            chat: None,
            unsent: None,
            backdrop,
            said: String::new(),
        })
    }

    /// Makes what is typed in the terminal count as it does in the window.
    ///
    /// A pipe's lines may be meant for another program. So they are never sent to anyone, and only a host reads them, as Enter.
    pub fn listen(&mut self, is_host: bool) {
        self.chat.get_or_insert_default();
        let is_typed = stdin().is_terminal();
        if self.terminal.is_some() || !is_typed && !is_host {
            return;
        }
        // A background job that reads its terminal would be stopped.
        #[cfg(unix)]
        if nix::unistd::tcgetpgrp(stdin()).is_ok_and(|group| group != nix::unistd::getpgrp()) {
            return;
        }
        let (sender, lines) = sync_channel(16);
        self.terminal = Some(lines);
        std::thread::spawn(move || {
            for line in stdin().lines().map_while(Result::ok) {
                let _lost_in_a_race = sender.try_send(if is_typed { line } else { String::new() });
            }
        });
    }

    /// What was typed in the last race must not start the next, nor be sent.
    pub fn forget_keys(&self) {
        self.terminal.iter().for_each(|it| it.try_iter().for_each(drop));
        self.window.iter().for_each(|it| it.typed().clear());
    }

    pub fn show_line(&mut self, line: String) {
        say!("{line}");
        let chat = self.chat.get_or_insert_default();
        chat.push_back(line);
        chat.drain(..chat.len().saturating_sub(CHAT_LINES));
    }

    /// A line that the player has typed and entered.
    pub fn poll_line(&mut self) -> Option<String> {
        self.unsent.take()
    }

    /// Shows the lobby for a moment. With no window, unparking the thread cuts that short.
    pub fn lobby(&mut self, text: &str, prompt: &str) -> Result<Option<Key>> {
        if self.said != text {
            say!("{text}");
            self.said = text.into();
        }
        let mut entered = None;
        let key = match &mut self.window {
            Some(window) => {
                let mut lines = vec![text.into()];
                if let Some(chat) = &self.chat {
                    let mut typed = window.typed();
                    *typed = typed.trim_start().chars().take(LONGEST_LINE).collect();
                    lines.extend(chat.iter().cloned());
                    lines.push(if typed.is_empty() {
                        "Type to chat".into()
                    } else {
                        format!("{typed}_")
                    });
                }
                (self.backdrop.stage, self.backdrop.prompt) = (Stage::Lobby(lines), prompt.into());
                let key = window.show(&self.backdrop)?;
                entered = (key == Some(Key::Start)).then(|| std::mem::take(&mut *window.typed()));
                key.filter(|&it| it == Key::Quit)
            }
            None => {
                std::thread::park_timeout(POLL);
                // With no window and no reader there is nobody to wait for, and no result to lose yet.
                (self.quit.load(Relaxed) || is_unheard()).then_some(Key::Quit)
            }
        };
        let mut entered = entered.or_else(|| self.terminal.as_ref()?.try_recv().ok());
        self.unsent = entered.take_if(|it| !it.trim().is_empty());
        Ok(key.or(entered.map(|_| Key::Start)))
    }
}

impl Drop for Screen {
    fn drop(&mut self) {
        if let (Some(window), Some(scene)) = (&mut self.window, &self.last_scene) {
            let _it_is_in_the_terminal_too = window.wait(scene);
        }
    }
}
