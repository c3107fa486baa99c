// The page on which a volunteer joins.
//
// The same `request` always gives the same receiver and secrets. So an application is stored
// before it is sent, and is sent again at each load until it has been answered.

import { Api, secretIn } from "./api.js";
import { byId, html, problem, render } from "./dom.js";
import { allIssued, DEAD, isDead, issuedFor, keepIssued } from "./issued.js";
import { copyable, setupLines } from "./setup.js";
import { showOutcome, SitePicker } from "./site-picker.js";

const POST = { method: "POST", timeoutMs: 15_000, final: [403, 429] };
const form = byId("site");
const picker = new SitePicker(form);
let gateways = [];

/** {request, invitation, typed}; with its `site` once sent, and the owner's `key` once answered. */
let application = JSON.parse(sessionStorage.application ?? localStorage.unanswered ?? "null");

/** One that awaits its answer must outlive the tab. */
function store(fields) {
  application = { ...application, ...fields };
  sessionStorage.application = JSON.stringify(application);
  if (application.site && !application.key) localStorage.unanswered = sessionStorage.application;
  else if (localStorage.unanswered?.includes(application.request)) delete localStorage.unanswered;
}

function begin(invitation) {
  application = { request: crypto.getRandomValues(new Uint32Array(8)).join("-") };
  store({ invitation });
}

async function showTerms(wasRefused = false) {
  const { open, probation_hours: hours } = await new Api("", gateways).request("join");
  const end = hours == null ? "until the administrator approves it" : `for at least ${hours} ${hours === 1 ? "hour" : "hours"}`;
  const who = open
    ? `Anybody may join${form.invitation.value && ": if the invitation is refused, empty its field"}.`
    : "Joining needs an invitation from the administrator.";
  byId("terms").textContent = `${who} A new receiver is on probation ${end}.`;
  byId("invited").hidden = open && !form.invitation.value && !wasRefused;
}

async function apply() {
  byId("join").disabled = true;
  showOutcome("quiet", "Joining…");
  try {
    store({ site: picker.site, invitation: secretIn(form.invitation.value) });
    const { site, request, invitation } = application;
    const api = new Api(invitation, gateways);
    const { key, ...issued } = await api.request("join", { ...POST, body: { ...site, request } });
    keepIssued(key, issued);
    store({ key, gateway: api.gateway });
    await finish();
  } catch (error) {
    if (error.isFinal) {
      store({ site: null });
      await showTerms(Boolean(error.status)).catch(() => {}); // they may have changed
    }
    showOutcome("problem", error.message);
  }
  byId("join").disabled = false;
}

/** An earlier try may have gone through, with a site that has been corrected since. */
async function finish() {
  const { key, site } = application;
  sessionStorage.receiverKey = key;
  let warning;
  if (site && Object.keys(site).some((name) => site[name] !== issuedFor(key).site[name])) {
    const earlier = "That is from an earlier try, which went through.";
    welcome(`${earlier} Correcting it…`);
    try {
      await new Api(key, gateways).request("receiver/site", { ...POST, body: site });
      keepIssued(key, { site });
    } catch (error) {
      warning = `${earlier} ${error.message} Correct it on its page.`;
    }
  }
  store({ site: null });
  welcome(warning);
  const { uuid } = issuedFor(key);
  if (uuid && (await isDead(uuid, gateways))) welcome(DEAD, { uuid: null });
}

function welcome(warning, changes) {
  const { key, gateway, invitation } = application;
  const { id, uuid, site, setup } = { ...issuedFor(key), ...changes };
  const onclick = ({ detail }) => {
    if (detail > 1) return; // the second click on Join
    begin(invitation);
    location.reload();
  };
  render(
    [
      html("h2", { class: "good" }, `Welcome. Your receiver is ${id}`),
      html("p", {}, `Its site is ${site.lat}, ${site.lon}, at ${site.alt_m} m.`),
      problem(warning),
      html("p", {}, "Save these two now. They are secret, and are gone once this tab is closed."),
      uuid && copyable("Its UUID, which it feeds with", "new-uuid", uuid),
      copyable("Your key, which changes its site", "new-key", key),
      uuid && setupLines(setup),
      html("a", { href: `${gateway}receiver` }, "See whether it is working"),
      html("button", { onclick }, "Add another receiver"),
    ],
    byId("setup"),
  );
  [form.hidden, byId("setup").hidden] = [true, false];
}

/** Adding another receiver must not hide the only copy of the last one's secrets. */
async function showEarlier() {
  const checked = async (each) => (each.uuid && (await isDead(each.uuid, gateways)) ? { ...each, uuid: null } : each);
  const earlier = await Promise.all(allIssued().filter(({ key }) => key !== application.key).map(checked));
  const secrets = ({ id, uuid, key, setup }) =>
    html(
      "details",
      {},
      html("summary", {}, id),
      uuid && copyable("Its UUID", null, uuid),
      copyable("Your key", null, key),
      uuid && copyable("Its readsb options", null, setup.readsb),
    );
  render([html("h2", {}, "Added from this tab"), earlier.map(secrets)], byId("earlier"));
  byId("earlier").hidden = !earlier.length;
}

function takeInvitation() {
  const invitation = secretIn(new URLSearchParams(location.hash.slice(1)).get("invitation") ?? "");
  const isNew = invitation && invitation !== application?.invitation;
  if (!application || (isNew && application.key)) begin(invitation);
  else store(isNew ? { invitation } : {});
  history.replaceState(null, "", location.pathname);
  form.invitation.value = application.invitation;
}

takeInvitation();
showEarlier();
picker.typed = application.typed ?? {};
addEventListener("pagehide", () => {
  if (!form.hidden) sessionStorage.application = JSON.stringify({ ...application, typed: picker.typed });
});
addEventListener("hashchange", () => location.reload());
form.invitation.oninput = () => store({ invitation: secretIn(form.invitation.value) });
form.onsubmit = (event) => {
  event.preventDefault();
  apply();
};
fetch("gateways")
  .then(async (answer) => (gateways = await answer.json()))
  .then(() => showTerms())
  .catch(() => {}); // pressing Join will say what is wrong
if (application.key) finish();
else if (application.site) {
  picker.show(application.site);
  apply();
}
