# Three nodes with TLS. docs/kubernetes.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: wavefront
spec:
  clusterIP: None
  # Nodes must reach each other before any is ready.
  publishNotReadyAddresses: true
  selector: { app: wavefront }
  ports:
    - { name: clients, port: 7400 }
    - { name: peers, port: 7401 }
---
apiVersion: v1
kind: Service
metadata:
  name: wavefront-clients
spec:
  selector: { app: wavefront }
  ports:
    - { name: clients, port: 7400 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: wavefront
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: wavefront }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: wavefront
spec:
  replicas: 3
  serviceName: wavefront
  # No node is ready alone, so none may wait for the one before it. Updates still go one at a time.
  podManagementPolicy: Parallel
  # Time for the cells' new copies to catch up before the next pod goes. Raise it if the state is large.
  minReadySeconds: 20
  selector:
    matchLabels: { app: wavefront }
  template:
    metadata:
      labels: { app: wavefront }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: wavefront }
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: node
          image: wavefront
          command: [sh, -c]
          args:
            - |
              domain=wavefront.$NAMESPACE.svc
              if [ "$POD" = wavefront-0 ]; then
                for graph in /etc/wavefront/founding/*; do
                  [ -f "$graph" ] && found="--found --nodes 3 --graph $graph"
                done
              fi
              exec wavefront node $found --name "$POD" --zone "$MACHINE" --tls /etc/wavefront/keys \
                --dir /var/lib/wavefront/data/node --anchor /var/lib/wavefront/anchor/node \
                --http 0.0.0.0:7400 --listen 0.0.0.0:7401 --advertise "$POD.$domain:7401" \
                --join "wavefront-0.$domain:7401,wavefront-1.$domain:7401,wavefront-2.$domain:7401"
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: NAMESPACE, valueFrom: { fieldRef: { fieldPath: metadata.namespace } } }
            - { name: MACHINE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            - { name: RUNTIME_DIRECTORY, value: /run/wavefront }
            - { name: WAVEFRONT_LOG_FORMAT, value: json }
          ports:
            - { name: clients, containerPort: 7400 }
            - { name: peers, containerPort: 7401 }
          # A node may take long to read a full disk.
          startupProbe:
            httpGet: { path: /healthz, port: clients, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 6
            failureThreshold: 300
          # Never /readyz: a cluster that has lost its majority must not lose the rest too.
          livenessProbe:
            httpGet: { path: /healthz, port: clients, scheme: HTTPS }
            timeoutSeconds: 6
          readinessProbe:
            httpGet: { path: /readyz, port: clients, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
          # No limit on the processor, since a throttled node looks like one that hangs.
          resources:
            requests: { cpu: 1, memory: 2Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/wavefront/data }
            - { name: anchor, mountPath: /var/lib/wavefront/anchor }
            - { name: anchor-in-memory, mountPath: /run/wavefront }
            - { name: keys, mountPath: /etc/wavefront/keys, readOnly: true }
            - { name: founding, mountPath: /etc/wavefront/founding, readOnly: true }
      volumes:
        # It outlasts the container, so a node that is restarted in its pod counts again at once.
        - { name: anchor-in-memory, emptyDir: { medium: Memory, sizeLimit: 1Mi } }
        - { name: keys, secret: { secretName: wavefront-keys, defaultMode: 0440 } }
        - { name: founding, configMap: { name: wavefront-founding, optional: true } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 20Gi } } }
    # A volume of its own, so that an old snapshot of the data is known for one. Never snapshot this one.
    - metadata: { name: anchor }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 1Gi } } }
