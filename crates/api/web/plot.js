// A line plot of the most recent samples, drawn into an <svg> with a 560 x 160 viewBox.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const [LEFT, RIGHT, TOP, BOTTOM] = [48, 556, 10, 138];
const WINDOW_MS = 60_000;
const axisFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

function createShape(name, attributes, text = "") {
  const shape = document.createElementNS(SVG_NAMESPACE, name);
  for (const [key, value] of Object.entries(attributes)) shape.setAttribute(key, value);
  shape.textContent = text;
  return shape;
}

/** Returns the smallest of 1, 2, 4, 6 or 8 times a power of ten that is at least `value`. */
function roundUpAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return [1, 2, 4, 6, 8, 10].map((factor) => factor * magnitude).find((limit) => limit >= value);
}

function createAxes(limit, unit) {
  const shapes = [0, 0.5, 1].flatMap((fraction) => {
    const y = BOTTOM - fraction * (BOTTOM - TOP);
    const label = axisFormat.format(limit * fraction) + unit;
    return [
      createShape("line", { class: "grid", x1: LEFT, x2: RIGHT, y1: y, y2: y }),
      createShape("text", { x: LEFT - 6, y: y + 4, "text-anchor": "end" }, label),
    ];
  });
  shapes.push(createShape("text", { x: LEFT, y: BOTTOM + 18 }, `${WINDOW_MS / 1000} s ago`));
  shapes.push(createShape("text", { x: RIGHT, y: BOTTOM + 18, "text-anchor": "end" }, "now"));
  return shapes;
}

function createSegment(points) {
  const area = [[points[0][0], BOTTOM], ...points, [points.at(-1)[0], BOTTOM]];
  return [
    createShape("polygon", { class: "area", points: area.join(" ") }),
    createShape("polyline", { class: "line", points: points.join(" ") }),
  ];
}

export class Plot {
  #samples = [];

  /** Samples that are more than `maxGapMs` apart are not connected. */
  constructor(svg, unit, maxGapMs) {
    Object.assign(this, { svg, unit, maxGapMs });
  }

  addSample(timeMs, value) {
    this.#samples.push({ timeMs, value });
  }

  drawSamples(nowMs) {
    this.#samples = this.#samples.filter((sample) => nowMs - sample.timeMs <= WINDOW_MS);
    const limit = roundUpAxisLimit(Math.max(0, ...this.#samples.map((sample) => sample.value)));
    const segments = [];
    for (const [index, { timeMs, value }] of this.#samples.entries()) {
      if (index === 0 || timeMs - this.#samples[index - 1].timeMs > this.maxGapMs) segments.push([]);
      const x = RIGHT - ((nowMs - timeMs) / WINDOW_MS) * (RIGHT - LEFT);
      segments.at(-1).push([x, BOTTOM - (value / limit) * (BOTTOM - TOP)]);
    }
    this.svg.replaceChildren(...createAxes(limit, this.unit), ...segments.flatMap(createSegment));
  }
}
