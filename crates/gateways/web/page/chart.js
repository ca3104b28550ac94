// One figure over time: its latest value, and an area that can be read with the pointer.

import { clock, compact, make, whole } from "./kit.js";

const SVG = "http://www.w3.org/2000/svg";
/** The headline is the mean of this many seconds, so that it holds still enough to be read. */
const HEADLINE_SECONDS = 3;

export class Chart {
  #values = [];
  #first = 0;

  /** It has a value for every `step` seconds, whose time `label` puts in words. */
  constructor(panel, step = 1, label = clock) {
    Object.assign(this, { panel, step, label });
    const svg = document.createElementNS(SVG, "svg");
    svg.setAttribute("viewBox", "0 0 1000 100");
    svg.setAttribute("preserveAspectRatio", "none");
    [this.area, this.line] = ["area", "line"].map((name) => {
      const path = svg.appendChild(document.createElementNS(SVG, "path"));
      path.classList.add(name);
      return path;
    });
    [this.figure, this.aside] = [make("strong"), make("span.quiet")];
    [this.scale, this.times] = [make("div.scale"), make("div.times")];
    this.cursor = make("div.cursor", { hidden: true });
    const plot = make("div.plot", this.scale, svg, this.cursor);
    plot.onpointermove = ({ clientX }) => this.#point(clientX, svg.getBoundingClientRect());
    plot.onpointerleave = () => (this.cursor.hidden = true);
    this.parts = [make("p.headline", this.figure, this.aside), plot, this.times];
  }

  /** `values` has one for each step from `first` on. The headline is the latest, unless one is given. */
  draw(first, values, aside, headline) {
    [this.#first, this.#values] = [first, values];
    const [peak, last] = [Math.max(...values), values.length - 1];
    const top = roundUp(peak);
    const points = values.map((value, at) => `${((1000 * at) / last).toFixed(1)},${(100 - (100 * value) / top).toFixed(1)}`);
    this.line.setAttribute("d", `M${points.join("L")}`);
    this.area.setAttribute("d", `M0,100L${points.join("L")}L1000,100Z`);
    const latest = values.slice(-HEADLINE_SECONDS).reduce((sum, value) => sum + value) / HEADLINE_SECONDS;
    this.figure.textContent = whole(headline ?? latest);
    this.aside.textContent = aside ? aside(latest) : `peak ${whole(peak)}`;
    this.scale.replaceChildren(...[top, top / 2, 0].map((value) => make("span", compact(value))));
    this.times.replaceChildren(...[0, last / 2, last].map((at) => make("span", this.label(first + at * this.step))));
    if (!this.times.isConnected) this.panel.body.replaceChildren(...this.parts);
  }

  #point(x, { left, width }) {
    const share = Math.min(Math.max((x - left) / width, 0), 1);
    const at = Math.round(share * (this.#values.length - 1));
    this.cursor.style.setProperty("--at", share);
    this.cursor.replaceChildren(make("span", make("b", whole(this.#values[at])), ` at ${this.label(this.#first + at * this.step)}`));
    this.cursor.hidden = false;
  }
}

/** The next round number whose half is round too. */
function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(Math.max(value, 10)));
  return unit * [1, 2, 3, 4, 6, 8, 10].find((step) => step * unit >= value);
}
