// The volunteer's page. The UUID travels in a header, never in an address.

import { Api } from "./api.js";
import { byId, facts, html } from "./dom.js";

const TONES = { calibrated: "good", connected: "quiet" };

async function status(uuid) {
  try {
    const { id, state, why, radio, clock } = await new Api(uuid).request("receiver");
    return [
      html("h2", {}, id, html("span", { className: TONES[state] ?? "problem" }, state)),
      html("p", {}, why),
      facts(
        [
          ["Radio", radio.why],
          ["Clock", clock.why],
        ].filter(([, words]) => words !== why),
      ),
    ];
  } catch (error) {
    return [html("p", { className: "problem" }, error.message)];
  }
}

document.forms[0].onsubmit = async (event) => {
  event.preventDefault();
  byId("status").replaceChildren(...(await status(byId("uuid").value.trim())));
  byId("status").hidden = false;
};
