// Reading a site's figures as people type and paste them. Each is NaN if it makes no sense.

const FOOT_M = 0.3048;

/** Takes a decimal comma, and the minus sign of a typeset page. */
function numberIn(typed) {
  const text = typed.trim().replace(",", ".").replace("−", "-");
  return /^[-+]?(\d+\.?\d*|\.\d+)$/.test(text) ? Number(text) : NaN;
}

/** `sides` is "NS" or "EW". One of them may stand before or after a figure that has no sign. */
export function degreesIn(typed, sides) {
  const form = new RegExp(`^([${sides}])?(.*?)[°º]?\\s*([${sides}])?$`);
  const [, before, figure, after] = typed.trim().toUpperCase().match(form) ?? ["", "", ""];
  const side = before ?? after;
  if (side && ((before && after) || /[-−]/.test(figure))) return NaN;
  return numberIn(figure) * (side === sides[1] ? -1 : 1);
}

/** A height may name its unit. Throws if it can be read in two ways. */
export function metresIn(typed) {
  const form = /^(.*?)\s*(?:m|metres?|meters?|(ft|feet|foot|['′’]))?\.?(?:\s+am?sl)?$/is;
  const [, spaced, feet] = typed.trim().match(form);
  const figure = spaced.replace(/^(\d\d?)(?:\s|,(?=\d{3}\.))(\d{3}\b)/, "$1$2");
  const whole = figure.replace(/[.,]/, "");
  // Nobody gives feet to three decimals, but a GPS gives metres so.
  if (feet) return +(numberIn(/^[1-9]\d?[.,]\d{3}$/.test(figure) ? whole : figure) * FOOT_M).toFixed(1);
  if (!/^[1-9][.,]\d{3}$/.test(figure)) return numberIn(figure);
  const readings = `${whole} m or ${numberIn(figure).toFixed(1)} m`;
  throw new Error(`The height ${figure} can be read in two ways. Write ${readings}.`);
}
