// How things are drawn. Whatever came from the cluster, such as a key, is only ever set as text.

/** An element with these classes and children. */
export function el(tag, classes, ...children) {
  const element = document.createElement(tag);
  element.className = classes;
  element.append(...children);
  return element;
}

/** Fills a table, or with no rows only its caption. */
export function table(element, caption, headings, rows) {
  const row = (tag, cells) => el("tr", "", ...cells.map((cell) => el(tag, "", cell)));
  element.replaceChildren(
    ...(caption ? [el("caption", "", caption)] : []),
    ...(rows.length ? [row("th", headings)] : []),
    ...rows.map((cells) => row("td", cells)),
  );
}

export function bar(text, share, tone) {
  const gauge = el("i", `bar ${tone}`);
  gauge.style.setProperty("--share", `${100 * share || 0}%`);
  return el("span", "", text, gauge);
}

function palette() {
  const style = getComputedStyle(document.documentElement);
  const names = ["good", "moving", "warn", "bad", "violet", "dim", "line"];
  return Object.fromEntries(names.map((name) => [name, style.getPropertyValue(`--${name}`)]));
}

/** Clears a canvas, and gives it a pen that is sharp on any screen. */
function pen(canvas, height) {
  canvas.style.height = `${height}px`;
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  return context;
}

/** Lines of `{tone, points: [[x, value]]}`, with x from 0 to 1. A null value leaves a gap. */
export function chart(canvas, lines, format, span) {
  const [width, top, floor] = [canvas.clientWidth, 15, 71];
  const [context, colours] = [pen(canvas, floor + 1), palette()];
  const highest = Math.max(1, ...lines.flatMap(({ points }) => points.map(([, value]) => value)));
  const step = 10 ** Math.floor(Math.log10(highest));
  const ceiling = Math.ceil(highest / step) * step;

  context.fillStyle = colours.line;
  [top, floor].forEach((y) => context.fillRect(0, y, width, 1));
  context.fillStyle = colours.dim;
  context.font = "10px Inter, system-ui, sans-serif";
  context.fillText(format(ceiling), 0, top - 5);
  context.fillText(span, width - context.measureText(span).width, top - 5);

  for (const { tone, points } of lines.toReversed()) {
    const runs = [[]];
    for (const [x, value] of points) {
      if (value === null) runs.push([]);
      else runs.at(-1).push([x * width, floor - (value / ceiling) * (floor - top)]);
    }
    Object.assign(context, { strokeStyle: colours[tone], fillStyle: colours[tone] });
    Object.assign(context, { lineWidth: 1.6, lineJoin: "round" });
    for (const run of runs.filter((run) => run.length)) {
      context.beginPath();
      run.forEach((point) => context.lineTo(...point));
      context.globalAlpha = 1;
      context.stroke();
      context.lineTo(run.at(-1)[0], floor);
      context.lineTo(run[0][0], floor);
      context.globalAlpha = 0.11;
      context.fill();
    }
  }
}

/**
 * A square for each of `{tone, load, label, describe}`, as large as fits in about `room` pixels of
 * height. Sound ones are bolder the busier they are; trouble is always at full strength.
 */
export function mosaic(parent, cells, room) {
  const canvas = parent.querySelector("canvas") ?? parent.appendChild(el("canvas", ""));
  const width = canvas.clientWidth;
  const pitch = Math.max(3, Math.min(52, Math.floor(Math.sqrt((width * room) / cells.length))));
  const columns = Math.max(1, Math.floor(width / pitch));
  const tiny = pitch < 6;
  const size = tiny ? pitch : pitch - Math.ceil(pitch / 9);
  const [context, colours] = [pen(canvas, Math.ceil(cells.length / columns) * pitch), palette()];
  Object.assign(context, { textAlign: "center", font: "600 11px Inter, system-ui, sans-serif" });

  cells.forEach(({ tone, load, label }, index) => {
    const [x, y] = [(index % columns) * pitch, Math.floor(index / columns) * pitch];
    context.globalAlpha = tone === "good" ? (0.25 + 0.55 * (load || 0)) * (tiny ? 0.55 : 1) : 1;
    context.fillStyle = colours[tone];
    context.beginPath();
    context.roundRect(x, y, size, size, tiny ? 0 : size / 7);
    context.fill();
    if (label !== undefined && pitch >= 32) {
      context.globalAlpha = 1;
      context.fillStyle = tone === "good" ? getComputedStyle(canvas).color : "#0d1218";
      context.fillText(label, x + size / 2, y + size / 2 + 4);
    }
  });

  const tip = document.getElementById("tip");
  canvas.onpointerleave = () => (tip.hidden = true);
  canvas.onpointermove = ({ offsetX, offsetY, clientX, clientY }) => {
    const column = Math.floor(offsetX / pitch);
    const cell = column < columns && cells[Math.floor(offsetY / pitch) * columns + column];
    tip.hidden = !cell;
    if (!cell) return;
    tip.textContent = cell.describe().filter(Boolean).join("\n");
    tip.style.left = `${Math.min(clientX + 14, innerWidth - tip.offsetWidth - 8)}px`;
    tip.style.top = `${Math.min(clientY + 14, innerHeight - tip.offsetHeight - 8)}px`;
  };
}
