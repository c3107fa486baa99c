"""Who is told what: regions, alerts, area events and webhooks."""
