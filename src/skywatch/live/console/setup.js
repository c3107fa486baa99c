// What a volunteer copies to their receiver.

import { html, quiet } from "./dom.js";

const select = ({ target }) => getSelection().selectAllChildren(target);

export const copyable = (title, id, text) => [
  html("h3", {}, title),
  html("pre", { id, tabIndex: 0, onfocus: select }, text),
];

export const setupLines = ({ skywatch_feed, readsb, ultrafeeder }) => [
  copyable("With skywatch-feed", "skywatch-feed", skywatch_feed),
  quiet("Install it first. It loses nothing when your line fails, and keeps your UUID secret."),
  copyable("Or add to readsb's options", "readsb", readsb),
  copyable("Or add to ULTRAFEEDER_CONFIG", "ultrafeeder", ultrafeeder),
];
