"""A seeded world of aircraft, receivers and spoofers. The detector never imports it."""
