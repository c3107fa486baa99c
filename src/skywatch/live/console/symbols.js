// The map's symbols. Each has a shape of its own, so that none relies on colour.

const style = getComputedStyle(document.documentElement);
export const colour = Object.fromEntries(
  ["clean", "suspect", "unknown", "jammed", "heard", "quiet", "text", "ground"].map((name) => [
    name,
    style.getPropertyValue(`--${name}`),
  ]),
);

const SYMBOLS = {
  clean(pen, x, y, heading = 0) {
    const [sin, cos] = [Math.sin(heading), Math.cos(heading)];
    for (const [side, ahead] of [
      [0, 6],
      [4, -4.5],
      [0, -2],
      [-4, -4.5],
    ]) {
      pen.lineTo(x + side * cos + ahead * sin, y + side * sin - ahead * cos);
    }
    pen.fillStyle = colour.clean;
    pen.fill();
  },
  suspect(pen, x, y) {
    for (const [right, down] of [
      [0, -6.5],
      [6.5, 0],
      [0, 6.5],
      [-6.5, 0],
    ]) {
      pen.lineTo(x + right, y + down);
    }
    pen.closePath();
    pen.fillStyle = colour.suspect;
    pen.fill();
    stroke(pen, colour.ground, 1);
  },
  insufficient_coverage(pen, x, y) {
    pen.rect(x - 3, y - 3, 6, 6);
    stroke(pen, colour.unknown, 1.3);
  },
  no_fix(pen, x, y) {
    pen.arc(x, y, 4.5, 0, 2 * Math.PI);
    pen.moveTo(x - 5, y + 5);
    pen.lineTo(x + 5, y - 5);
    stroke(pen, colour.jammed, 1.5);
  },
  degraded(pen, x, y) {
    pen.arc(x, y, 7.2, 0, 2 * Math.PI);
    stroke(pen, colour.jammed, 1.3, [3, 2.6]);
  },
  warned(pen, x, y) {
    for (const [right, down] of [
      [0, -9],
      [8.5, 6],
      [-8.5, 6],
    ]) {
      pen.lineTo(x + right, y + down);
    }
    pen.closePath();
    stroke(pen, colour.jammed, 1.1);
  },
  stale(pen, x, y) {
    for (const lean of [-3, 3]) {
      pen.moveTo(x - 3, y - lean);
      pen.lineTo(x + 3, y + lean);
    }
    stroke(pen, colour.quiet, 1.2);
  },
  heard(pen, x, y) {
    pen.arc(x, y, 3.5, 0, 2 * Math.PI);
    stroke(pen, colour.heard, 1.5);
  },
};

export function drawSymbol(pen, name, { x, y }, heading) {
  pen.beginPath();
  SYMBOLS[name](pen, x, y, heading);
}

export function stroke(pen, style, width, dashes = []) {
  pen.strokeStyle = style;
  pen.lineWidth = width;
  pen.setLineDash(dashes);
  pen.stroke();
}

/** Size a canvas in CSS pixels, sharp on any screen, and clear it. */
export function freshPen(canvas, width, height) {
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  return pen;
}

export function drawLegend() {
  for (const canvas of document.querySelectorAll("canvas[data-symbol]")) {
    drawSymbol(freshPen(canvas, 16, 16), canvas.dataset.symbol, { x: 8, y: 8 }, 0.8);
  }
}
