"""What a webhook is posted: each message as it is, or a page for each thing that needs a person."""
