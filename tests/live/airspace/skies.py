"""Made-up airspace round the place that the delivery tests call WEST, 50° N 5° E."""

import json

import shapely

from skywatch.live.airspace.files import read_airspace


def feature(shape, **properties):
    geometry = shape.__geo_interface__ if isinstance(shape, shapely.Geometry) else shape
    return {"type": "Feature", "properties": properties, "geometry": geometry}


def written(folder, *features):
    path = folder / "features.geojson"
    path.write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    return path


NORTH, SOUTH = shapely.box(2, 50, 8, 53), shapely.box(2, 47, 8, 50)
FEATURES = (
    feature(NORTH, id="EBBU", name="Brussels FIR", kind="FIR"),
    feature(SOUTH, id="LFFF", kind="fir"),
    feature(shapely.box(12, 47, 18, 53), id="LKAA", kind="fir"),
    feature(NORTH, name="Low", kind="sector", lower_fl="GND", upper_fl="FL245"),
    feature(NORTH, name="<Hígh> A) @here", kind="sector", LOWER_FL=245.0, upper_fl="UNL"),
    feature(shapely.LineString([(2, 50.4), (8, 50.4)]), id="UL607", lower_fl=195),
)


def airspace(folder):
    return read_airspace(written(folder, *FEATURES), None, None)
