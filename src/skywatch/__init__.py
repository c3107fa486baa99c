"""Skywatch checks broadcast aircraft positions against what a crowd of receivers heard."""
