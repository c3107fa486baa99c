// The worker behind `pause.js`.

onmessage = ({ data, ports }) => setTimeout(() => ports[0].postMessage(null), data);
