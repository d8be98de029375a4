// Sees that the browser has what it takes, loads the wasm, and runs the mode that the link asks for.

import { $, demand, fail } from "./screen.js";

// By the first name in the link's fragment that is here. Each module has its `needs`, and a function `run`.
const MODES = { race: "./race.js", watch: "./watch.js", follow: "./watch.js", replay: "./replay.js" };

async function main() {
  const options = new URLSearchParams(location.hash.slice(1));
  const mode = await import(MODES[Object.keys(MODES).find((name) => options.has(name)) ?? "race"]);
  demand([
    ["WebAssembly", () => WebAssembly.instantiate],
    ["a canvas to draw on", () => document.createElement("canvas").getContext("2d")],
    ["secure random numbers", () => crypto.getRandomValues],
    ...mode.needs,
  ]);
  const wasm = await import("./skidline.js");
  await wasm.default().catch((error) => {
    throw error instanceof WebAssembly.CompileError ? new Error("this browser's WebAssembly is too old for the game") : error;
  });
  await mode.run(wasm, options);
}

// Another link in the same tab changes only the fragment, which by itself would load nothing.
addEventListener("hashchange", () => location.reload());
$("retry").onclick = () => location.reload();
$("host").onclick = () => location.assign(location.pathname + location.search);
main().catch(fail);
