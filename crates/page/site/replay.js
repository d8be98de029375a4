// A recorded race: `#replay=URL` fetches its files, with commas between, and `#replay` asks for them. `kept:ID` is on the shelf.

import { $, enter, fail, fitCanvas, paint } from "./screen.js";
import { replayOf, showShelf } from "./shelf.js";

export const needs = [];

const FRAMES_PER_SECOND = 60;
const SKIP = 5 * FRAMES_PER_SECOND;

export async function run(wasm) {
  // A URL may have an `&` or a `+` of its own.
  const urls = location.hash.replace(/^#replay=?/, "").split(",").filter(Boolean);
  async function read(blobs) {
    const files = new wasm.Files();
    for (const blob of blobs) files.add(unmarked(new Uint8Array(await blob.arrayBuffer())));
    return files;
  }
  const open = async (blobs) => new wasm.Projector($("track"), await read(blobs));
  let projector = urls.length > 0 && (await open(await Promise.all(urls.map(get))));
  if (!projector) showShelf();
  // Files that are chosen one at a time add up, for as long as all that is wrong is that more are needed.
  for (let kept = []; !projector; ) {
    const chosen = await ask();
    const all = [...chosen, ...kept];
    projector = await open(chosen).catch(() => open(all)).catch(async (error) => {
      kept = (await read(all).then((it) => it.are_too_few(), () => false)) ? all : [];
      fail(error, "files");
    });
  }
  play(projector);
}

/** An editor may have saved a text with a byte-order mark, in UTF-8 or UTF-16. */
function unmarked(bytes) {
  const encoding = { "239,187": "utf-8", "255,254": "utf-16le", "254,255": "utf-16be" }[bytes.slice(0, 2)];
  return encoding ? new TextEncoder().encode(new TextDecoder(encoding).decode(bytes)) : bytes;
}

async function get(url) {
  if (url.startsWith("kept:")) {
    const file = await replayOf(decodeURIComponent(url.replace("kept:", "")));
    if (!file) throw new Error("this browser does not have that replay");
    return new Blob([file]);
  }
  const response = await fetch(url, { credentials: "omit" }).catch(() => null);
  if (!response?.ok) throw new Error(`the replay can't be fetched from ${url}`);
  return response.blob();
}

function ask() {
  enter("files");
  return new Promise((resolve) => {
    Object.assign($("files"), { value: "", onchange: () => resolve([...$("files").files]) });
    window.ondragover = (event) => event.preventDefault();
    window.ondrop = (event) => (event.preventDefault(), resolve([...event.dataTransfer.files]));
  });
}

function play(projector) {
  const [last, fit] = [projector.last_frame(), fitCanvas($("track"))];
  let [at, isPlaying, then] = [0, true, null];
  const seek = (frame) => (at = Math.min(Math.max(frame, 0), last));
  const toggle = () => ([at, isPlaying] = at >= last ? [0, true] : [at, !isPlaying]);
  const clock = (frame) => new Date((frame / FRAMES_PER_SECOND) * 1000).toISOString().slice(14, 19);

  function frame(now) {
    // A tab that was hidden goes on from where it was.
    if (isPlaying) seek(at + (Math.min(now - (then ?? now), 100) / 1000) * FRAMES_PER_SECOND);
    then = now;
    try {
      // Fewer pixels would not make a still picture any smoother.
      if (isPlaying) fit();
      paint((isNarrow) => projector.paint(at, isNarrow));
    } catch (error) {
      return fail(error);
    }
    $("seek").value = document.body.dataset.frame = Math.ceil(at);
    // Replacing the text of a button would lose a click that is under way.
    const action = at >= last ? "Again" : isPlaying ? "Pause" : "Play";
    if ($("pause").textContent !== action) $("pause").textContent = action;
    $("time").textContent = `${clock(at)} / ${clock(last)}`;
    requestAnimationFrame(frame);
  }

  enter("replay");
  $("which").textContent = projector.title();
  $("seek").max = last;
  $("seek").oninput = () => seek(Number($("seek").value));
  $("pause").onclick = toggle;
  // A link to where the page already is would load nothing.
  $("another").onclick = () => void (location.hash === "#replay" && location.reload());
  $("track").onclick = $("next-kart").onclick = () => projector.follow_next();
  addEventListener("keydown", (event) => {
    const act = { Space: toggle, ArrowLeft: () => seek(at - SKIP), ArrowRight: () => seek(at + SKIP) }[event.code];
    if (act) event.preventDefault(), act();
  });
  // Or the space bar would also press the button that was last clicked.
  addEventListener("keyup", (event) => event.code === "Space" && event.preventDefault());
  requestAnimationFrame(frame);
}
