"""Names for places: FIRs, sectors and routes from an administrator, and aerodromes and towns."""
