# One site. Set the image and the three variables.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [directory.yaml, gateway.yaml, relay.yaml]
images:
  - {name: listcast, newName: registry.example.com/listcast, newTag: 0.6.0}
configMapGenerator:
  - name: listcast-site
    literals:
      - LISTCAST_SITE=paris
      - LISTCAST_REGISTER=http://192.0.2.3:9000,http://198.51.100.3:9000
      - LISTCAST_GATEWAY_URL=https://paris.example.com
