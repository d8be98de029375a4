// What every mode of the page does to the document.

export const $ = (id) => document.getElementById(id);

/** Shows the elements whose `data-in` names this phase, and hides the rest. */
export function enter(phase) {
  if (document.body.dataset.phase === phase) return;
  document.body.dataset.phase = phase;
  for (const element of document.querySelectorAll("[data-in]")) {
    element.hidden = !element.dataset.in.split(" ").includes(phase);
  }
}

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/** The items of a list of players. `own` is the place of this one's, and a note goes beside each name. */
export function rows(names, own, notes = []) {
  const note = (text) => (text ? [" ", element("small", {}, text)] : []);
  return names.map((name, at) => element("li", { className: at === own ? "own" : "" }, element("bdi", {}, name), ...note(notes[at])));
}

/** Shows them in the lobby, or as a ranking. */
export const list = (...players) => $("names").replaceChildren(...rows(...players));

export function fail(problem, phase = "problem") {
  const text = String(problem?.message ?? problem);
  $("problem").textContent = text[0].toUpperCase() + text.slice(1) + (/[.?]$/.test(text) ? "" : ".");
  enter(phase);
}

const warnings = [];
const showWarnings = () => Object.assign($("warning"), { textContent: [...new Set(warnings)].join(" "), hidden: warnings.length === 0 });

/** Gives the function that takes it back. */
export function warn(text) {
  warnings.push(text);
  showWarnings();
  return () => (warnings.splice(warnings.lastIndexOf(text), 1), showWarnings());
}

/** Gives what the disk answers. It warns if that fails, and for as long as it is over 3 s late. */
export function orWarn(answer, text) {
  let takeBack;
  const late = setTimeout(() => (takeBack = warn(text)), 3000);
  return answer.catch(() => void warn(text)).finally(() => (clearTimeout(late), takeBack?.()));
}

/**
 * Gives the canvas a pixel for each of the screen's, or fewer while frames take too long: a race's talking shares this thread.
 * Call what it returns just before each picture.
 */
export function fitCanvas(canvas) {
  const [NARROWEST, WIDEST, SLOW_MS, QUICK_MS] = [480, 1600, 10, 5];
  let [shown, affordable, began, times] = [canvas.width, WIDEST, 0, []];
  function resize() {
    const width = Math.round(Math.min(shown, affordable));
    if (width > 0 && width !== canvas.width) Object.assign(canvas, { width, height: Math.round((width * 9) / 16) });
  }
  new ResizeObserver(() => ((shown = ((canvas.clientHeight * 16) / 9) * devicePixelRatio), resize())).observe(canvas);
  // A message that is posted in a frame comes once the browser has rendered it.
  const { port1, port2 } = new MessageChannel();
  port1.onmessage = () => {
    if (times.push(performance.now() - began) < 20) return;
    const usual = times.splice(0).sort((a, b) => a - b)[10];
    const change = usual > SLOW_MS ? 0.8 : usual < QUICK_MS ? 1.1 : 1;
    affordable = Math.max(NARROWEST, Math.min(WIDEST, change === 1 ? affordable : canvas.width * change));
  };
  return () => {
    began = performance.now();
    resize();
    port2.postMessage(null);
  };
}

/** As in page.css. */
const narrow = matchMedia("(orientation: portrait) and (max-width: 700px)");
let board;

/** Calls `draw` with whether the picture is narrow, and sets the words that it then gives under it. */
export function paint(draw) {
  const words = draw(narrow.matches);
  if (!words || words === board) return;
  const [place, lap, standings, message] = JSON.parse((board = words));
  const items = rows(standings.map(([name]) => name), standings.findIndex(([, , , isOwn]) => isOwn), standings.map(([, note]) => note));
  items.forEach((item, at) => (item.style.borderColor = `rgb(${standings[at][2]})`));
  $("board").replaceChildren(element("b", {}, place), element("span", {}, lap), element("p", {}, message), element("ol", {}, ...items));
}

export function download(name, text) {
  const href = URL.createObjectURL(new Blob([text], { type: "application/octet-stream" }));
  element("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** Fails with all that this browser lacks of `needs`, which are pairs of a name and a test. */
export function demand(needs) {
  const passes = (test) => {
    try {
      return test();
    } catch {
      return false;
    }
  };
  const lacks = needs.filter(([, test]) => !passes(test)).map(([name]) => name);
  if (lacks.length > 0) {
    throw new Error(`this browser lacks ${lacks.join(" and ")}, or has that switched off. A recent Firefox or Chrome will do`);
  }
}
