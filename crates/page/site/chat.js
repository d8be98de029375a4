// The chat, in the lobby and beneath a result.

import { $, element } from "./screen.js";

const MOST_LINES = 100;

/** `say` sends a line, or gives the reason why not. */
export function listenToChat(say) {
  $("chat").onsubmit = (event) => {
    event.preventDefault();
    const excuse = $("line").value.trim() && say($("line").value);
    if (excuse) showLine(excuse);
    else $("line").value = "";
  };
}

export function showLine(text) {
  $("lines").replaceChildren(...[...$("lines").children].slice(1 - MOST_LINES), element("div", {}, text));
  $("lines").scrollTop = $("lines").scrollHeight;
}

/** Each is a name and a round trip. */
export function showListeners(listeners) {
  $("listeners").textContent = listeners.map(([name, ms]) => `${name} ${ms} ms`).join(", ") || "Nobody hears you just now.";
}
