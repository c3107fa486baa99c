// The page on which a volunteer joins.

import { Api } from "./api.js";
import { byId, html, problem, render } from "./dom.js";
import { copyable, setupLines } from "./setup.js";
import { showOutcome, SitePicker } from "./site-picker.js";

const PATIENCE_MS = 15_000;
const form = byId("site");
const picker = new SitePicker(form);
// With it, a second try after a lost answer enrols no second receiver.
const request = crypto.getRandomValues(new Uint32Array(8)).join("-");

form.invitation.value = new URLSearchParams(location.hash.slice(1)).get("invitation") ?? "";
history.replaceState(null, "", location.pathname);

let gateways = [];
fetch("gateways").then(async (answer) => (gateways = await answer.json()));
new Api("").request("join").then(({ open, probation_hours: hours }) => {
  const end = hours == null ? "until the administrator approves it" : `for at least ${hours} hours`;
  const who = open ? "Anybody may join." : "Joining needs an invitation from the administrator.";
  byId("terms").textContent = `${who} A new receiver is on probation ${end}.`;
  byId("invited").hidden = open && !form.invitation.value;
});

form.onsubmit = async (event) => {
  event.preventDefault();
  showOutcome("quiet", "Joining…");
  try {
    const api = new Api(form.invitation.value.trim(), gateways);
    const how = { method: "POST", timeoutMs: PATIENCE_MS, final: [403, 429] };
    const typed = picker.site;
    welcome(await api.request("join", { ...how, body: { ...typed, request } }), typed, api);
  } catch (error) {
    showOutcome("problem", error.message);
  }
};

function welcome({ id, uuid, key, site, setup }, typed, api) {
  const differs = Object.keys(typed).some((name) => typed[name] !== site[name]);
  sessionStorage.receiverKey = key;
  render(
    [
      html("h2", { class: "good" }, `Welcome. Your receiver is ${id}`),
      html("p", {}, `Its site is ${site.lat}, ${site.lon}, at ${site.alt_m} m.`),
      differs && problem("That is from an earlier try, which went through. Correct it on its page."),
      html("p", {}, "Save these two now. They are secret, and cannot be shown again."),
      copyable("Its UUID, which it feeds with", "new-uuid", uuid),
      copyable("Your key, which changes its site", "new-key", key),
      setupLines(setup),
      html("a", { href: `${api.gateway}receiver` }, "See whether it is working"),
    ],
    byId("setup"),
  );
  [form.hidden, byId("setup").hidden] = [true, false];
}
