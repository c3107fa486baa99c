// One sign-in serves every tab. Tabs hand the token to each other, so it is never put on the disk.

const channel = new BroadcastChannel("sign-in");

channel.onmessage = ({ data: { wanted, token, ended } }) => {
  if (wanted) offerToken();
  if (token && !sessionStorage.token && token !== sessionStorage.refused) {
    sessionStorage.token = token;
    location.reload();
  }
  if (ended && ended === sessionStorage.token) {
    delete sessionStorage.token;
    location.reload();
  }
};

export const askForToken = () => channel.postMessage({ wanted: true });

export const offerToken = () => sessionStorage.token && channel.postMessage({ token: sessionStorage.token });

export function signOutEverywhere() {
  channel.postMessage({ ended: sessionStorage.token });
  sessionStorage.refused = sessionStorage.token;
  delete sessionStorage.token;
  location.reload();
}
